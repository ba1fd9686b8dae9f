//! The mapped code and constants of the program and its libraries.
//!
//! A page of them stays resident once it or a neighbour has been touched, although most serve only to start the
//! process or to compile a program. On a small node they can take more than all its buffers.

use std::ops::Range;

/// The mappings that are exact copies of a file, so that the system can bring back any page of them.
pub struct Code(Vec<Range<usize>>);

impl Code {
    /// What is loaded now. Retune unloads no library, so it stays where it is.
    pub fn loaded() -> Code {
        Code::parse(&std::fs::read_to_string("/proc/self/smaps").unwrap_or_default())
    }

    fn parse(smaps: &str) -> Code {
        let (mut unwritten, mut mapping) = (Vec::new(), None);
        for line in smaps.lines() {
            match Vec::from_iter(line.split_whitespace())[..] {
                [range, rights, _, device, inode, ..] if range.contains('-') => {
                    let is_read_only_file = matches!(rights, "r--p" | "r-xp") && inode != "0";
                    mapping = is_read_only_file.then_some((range, rights, (device, inode)));
                }
                // The loader writes to some mappings before it protects them. Their pages exist nowhere else.
                ["Anonymous:", "0", _] => unwritten.extend(mapping),
                _ => {}
            }
        }
        // Any other file may be unmapped, and its addresses used again.
        let is_program = |file| unwritten.iter().any(|it| (it.1, it.2) == ("r-xp", file));
        let ranges = unwritten.iter().filter(|it| is_program(it.2)).filter_map(|(range, ..)| {
            let (start, end) = range.split_once('-')?;
            Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
        });
        Code(ranges.collect())
    }

    /// Hands every page back to the system's cache of files. Those that are still in use return by a minor fault.
    pub fn release(&self) {
        #[cfg(target_os = "linux")]
        for range in &self.0 {
            let start = std::ptr::without_provenance_mut(range.start);
            // SAFETY: nothing can write to these pages or has done so, so they read the same afterwards.
            let _ = unsafe { rustix::mm::madvise(start, range.len(), rustix::mm::Advice::LinuxDontNeed) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_unwritten_mappings_of_programs_are_released() {
        let mappings = [
            ("1000-2000 r--p 0 fe:00 7 /bin/retune", 0),
            ("2000-3000 r-xp 0 fe:00 7 /bin/retune", 0),
            ("3000-4000 r--p 0 fe:00 7 /bin/retune", 4),
            ("4000-5000 rw-p 0 fe:00 7 /bin/retune", 0),
            ("5000-6000 r--p 0 fe:00 8 /etc/ld.so.cache", 0),
            ("6000-7000 r-xp 0 00:00 0 [vdso]", 0),
        ];
        let smaps =
            mappings.map(|(head, kb)| format!("{head}\nAnonymous: {kb} kB\nVmFlags: rd mr mw me sd\n"));
        assert_eq!(Code::parse(&smaps.concat()).0, [0x1000..0x2000, 0x2000..0x3000]);
    }
}
