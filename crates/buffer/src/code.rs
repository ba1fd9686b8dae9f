//! The resident pages of the program and its libraries.

use std::ops::Range;

use rustix::mm::{Advice, madvise};

/// Lets go of the code and the constants that the process has touched so far. Whatever is used again is mapped again.
///
/// Much of it is needed only to start: the tables of relocations, and all of an interpreter that has called us.
pub fn trim_code() {
    let mappings = std::fs::read_to_string("/proc/self/smaps").unwrap_or_default();
    for range in unchanged_files(&mappings) {
        let start = std::ptr::with_exposed_provenance_mut(range.start);
        // SAFETY: every page here is the file's own and cannot be written, so it reads the same afterwards.
        let _ = unsafe { madvise(start, range.len(), Advice::LinuxDontNeed) };
    }
}

/// The read-only mappings of files that have no page of their own, as those have which the loader has relocated.
fn unchanged_files(smaps: &str) -> Vec<Range<usize>> {
    let (mut found, mut candidate) = (Vec::new(), None);
    for line in smaps.lines() {
        match Vec::from_iter(line.split_whitespace())[..] {
            [range, "r--p" | "r-xp", _, _, _, path, ..] if path.starts_with('/') => candidate = parse(range),
            ["Anonymous:" | "Swap:", size, _] if size != "0" => candidate = None,
            ["VmFlags:", ..] => found.extend(candidate.take()),
            _ => {}
        }
    }
    found
}

fn parse(range: &str) -> Option<Range<usize>> {
    let (start, end) = range.split_once('-')?;
    Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn code_that_was_let_go_is_not_resident_and_reads_the_same() {
        static CONSTANTS: [u8; 16 << 20] = [1; 16 << 20];
        let sum = || std::hint::black_box(&CONSTANTS).iter().map(|&byte| usize::from(byte)).sum::<usize>();
        let is_resident = || {
            // The top bit of a page's entry says whether it is present.
            let page = CONSTANTS[CONSTANTS.len() / 2..].as_ptr().addr() / rustix::param::page_size();
            let mut entry = [0; 8];
            File::open("/proc/self/pagemap").unwrap().read_exact_at(&mut entry, 8 * page as u64).unwrap();
            u64::from_ne_bytes(entry) >> 63 == 1
        };
        assert!(sum() == CONSTANTS.len() && is_resident());
        trim_code();
        assert!(!is_resident());
        assert_eq!(sum(), CONSTANTS.len());
    }

    #[test]
    fn only_pages_that_the_file_can_supply_again_are_let_go() {
        let mapping = |head: &str, anonymous: u32, swapped: u32| {
            format!("{head}\nRss: 8 kB\nAnonymous: {anonymous} kB\nSwap: {swapped} kB\nVmFlags: rd mr\n")
        };
        let smaps = [
            mapping("1000-2000 r--p 0 fe:01 7 /bin/a b", 0, 0),
            mapping("2000-3000 r-xp 0 fe:01 7 /bin/a b", 0, 0),
            mapping("3000-4000 r--p 0 fe:01 7 /bin/a b", 4, 0),
            mapping("4000-5000 r--p 0 fe:01 7 /bin/a b", 0, 4),
            mapping("5000-6000 rw-p 0 fe:01 7 /bin/a b", 0, 0),
            mapping("6000-7000 r-xp 0 00:00 0", 0, 0),
            mapping("7000-8000 r-xp 0 00:00 0 [vdso]", 0, 0),
        ];
        assert_eq!(unchanged_files(&smaps.concat()), [0x1000..0x2000, 0x2000..0x3000]);
    }
}
