//! Delta encoding of large records in etcd.
//!
//! A member of etcd keeps its last 5,000 commits or more in memory. Logs such as those of requests and of table versions
//! change by a few bytes at a time, so writing them whole would make that memory grow with their length.
//!
//! So a record's key holds its *base*, and a second key may hold a *patch*: the present value as a Zstandard frame,
//! with the base as its prefix. Each patch replaces the one before. Once the patches to one base add up to the size of
//! the record, it is written whole again. The mean size of a write then goes by the square root of the record's.

use std::collections::BTreeMap;

use zstd_safe::{CCtx, CParameter, DCtx};

use super::{Records, StoreError};

const PATCH_SUFFIX: &str = "+patch";
/// Smaller records are always written whole.
const MIN_PATCHED_BYTES: usize = 1 << 10;

/// A key with its new value, or with none if it is to be deleted.
pub type Write = (String, Option<Vec<u8>>);

/// What etcd holds of each record. It is valid for one term of office, since a failed commit ends that.
#[derive(Default)]
pub struct Bases(BTreeMap<String, Base>);

struct Base {
    value: Vec<u8>,
    /// Of all the patches that have been written to it.
    patched_bytes: usize,
}

impl Bases {
    /// Takes all that etcd holds, and returns the records with their patches applied.
    pub fn load(stored: Records) -> Result<(Bases, Records), StoreError> {
        let (patches, whole): (Records, Records) =
            stored.into_iter().partition(|(key, _)| key.ends_with(PATCH_SUFFIX));
        let (mut patches, mut bases, mut records) =
            (BTreeMap::from_iter(patches), Bases::default(), Records::new());
        for (key, value) in whole {
            let patch = patches.remove(&patch_key(&key));
            let present = match &patch {
                Some(patch) => apply(&value, patch).ok_or_else(|| misfit(&key))?,
                None => value.clone(),
            };
            bases.0.insert(key.clone(), Base { value, patched_bytes: patch.map_or(0, |it| it.len()) });
            records.push((key, present));
        }
        patches.keys().next().map_or(Ok((bases, records)), |orphan| Err(misfit(orphan)))
    }

    /// What to write, in one transaction, so that these records have their new values.
    pub fn encode(&mut self, changes: Records) -> Vec<Write> {
        let mut writes = Vec::new();
        for (key, value) in changes {
            if let Some(base) = self.0.get_mut(&key).filter(|_| value.len() >= MIN_PATCHED_BYTES)
                && let Some(patch) = diff(&base.value, &value)
                && base.patched_bytes + patch.len() < value.len()
            {
                base.patched_bytes += patch.len();
                writes.push((patch_key(&key), Some(patch)));
                continue;
            }
            let old = self.0.insert(key.clone(), Base { value: value.clone(), patched_bytes: 0 });
            if old.is_some_and(|old| old.patched_bytes > 0) {
                writes.push((patch_key(&key), None));
            }
            writes.push((key, Some(value)));
        }
        writes
    }
}

fn patch_key(key: &str) -> String {
    format!("{key}{PATCH_SUFFIX}")
}

fn misfit(key: &str) -> StoreError {
    StoreError::Etcd(format!(
        "the record `{key}` and its patch do not fit together; has something else changed them?"
    ))
}

fn diff(base: &[u8], value: &[u8]) -> Option<Vec<u8>> {
    let (mut context, mut patch) =
        (CCtx::create(), Vec::with_capacity(zstd_safe::compress_bound(value.len())));
    context.set_parameter(CParameter::ChecksumFlag(true)).ok()?;
    context.ref_prefix(base).ok()?;
    context.compress2(&mut patch, value).ok()?;
    Some(patch)
}

fn apply(base: &[u8], patch: &[u8]) -> Option<Vec<u8>> {
    let bytes = zstd_safe::get_frame_content_size(patch).ok()??;
    let (mut context, mut value) = (DCtx::create(), Vec::new());
    value.try_reserve_exact(bytes.try_into().ok()?).ok()?;
    context.ref_prefix(base).ok()?;
    context.decompress(&mut value, patch).ok()?;
    Some(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A log of 48 kB that does not compress. Each step drops its oldest entry, and adds one.
    fn log(step: u64) -> Records {
        let entries =
            (step..step + 6000).map(|entry| entry.wrapping_pow(9).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        vec![("log".into(), [step].into_iter().chain(entries).flat_map(u64::to_le_bytes).collect())]
    }

    /// Returns the bytes written.
    fn write(etcd: &mut BTreeMap<String, Vec<u8>>, writes: Vec<Write>) -> usize {
        let bytes = writes.iter().flat_map(|(_, value)| value).map(Vec::len).sum();
        for (key, value) in writes {
            match value {
                Some(value) => etcd.insert(key, value),
                None => etcd.remove(&key),
            };
        }
        bytes
    }

    #[test]
    fn a_long_log_costs_little_to_change_and_each_new_leader_reads_its_latest_value() {
        let (mut etcd, mut bases, mut written) = (BTreeMap::new(), Bases::default(), 0);
        for step in 0..300 {
            let records = if step == 200 { vec![("log".into(), vec![1])] } else { log(step) };
            written += write(&mut etcd, bases.encode(records.clone()));
            let (loaded, found) = Bases::load(etcd.clone().into_iter().collect()).unwrap();
            assert!(found == records);
            if step % 150 == 49 {
                bases = loaded;
            }
        }
        assert!(written < 300 * 48_000 / 20, "{written} bytes were written");
    }

    #[test]
    fn a_patch_with_another_base_or_with_none_is_an_error() {
        let (mut etcd, mut bases) = (BTreeMap::new(), Bases::default());
        (0..2).for_each(|step| _ = write(&mut etcd, bases.encode(log(step))));
        etcd.get_mut("log").unwrap()[20_000] ^= 1;
        assert!(Bases::load(etcd.clone().into_iter().collect()).is_err());
        etcd.remove("log");
        assert!(Bases::load(etcd.into_iter().collect()).is_err());
    }
}
