//! A checksum of all the records in etcd, which has none of its own for what its members store.
//!
//! Every commit replaces the *seal*. It is the XOR of a hash of each key with its value, so it also shows a record
//! that is missing, extra or old.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::Records;

/// What etcd should hold, with the hash of each record.
#[derive(Default)]
pub struct Seal(BTreeMap<String, (u128, Bytes)>);

impl Seal {
    pub fn of(stored: &Records) -> Seal {
        Seal(
            stored
                .iter()
                .map(|(key, value)| (key.clone(), (hash(key, value), value.clone().into())))
                .collect(),
        )
    }

    /// Notes that `key` has this value now, or is deleted.
    pub fn set(&mut self, key: &str, value: Option<Bytes>) {
        match value {
            Some(value) => self.0.insert(key.into(), (hash(key, &value), value)),
            None => self.0.remove(key),
        };
    }

    pub fn has(&self, key: &str) -> bool {
        self.0.contains_key(key)
    }

    /// The records that `stored` lacks, or has wrong.
    pub fn missing_from(&self, stored: &Records) -> Vec<(String, Bytes)> {
        let stored = BTreeMap::from_iter(stored.iter().map(|(key, value)| (key, &value[..])));
        let missing = self.0.iter().filter(|(key, (_, value))| stored.get(key) != Some(&&value[..]));
        missing.map(|(key, (_, value))| (key.clone(), value.clone())).collect()
    }

    pub fn text(&self) -> String {
        combine(self.0.values().map(|(hash, _)| *hash))
    }

    pub fn text_of(stored: &Records) -> String {
        combine(stored.iter().map(|(key, value)| hash(key, value)))
    }
}

fn combine(hashes: impl Iterator<Item = u128>) -> String {
    format!("{:032x}", hashes.fold(0, |sum, hash| sum ^ hash))
}

fn hash(key: &str, value: &[u8]) -> u128 {
    let mut bytes = [0; 16];
    blake3::Hasher::new()
        .update(key.as_bytes())
        .update(&[0xff])
        .update(value)
        .finalize_xof()
        .fill(&mut bytes);
    u128::from_le_bytes(bytes)
}
