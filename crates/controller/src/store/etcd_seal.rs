//! A checksum of all the records in etcd, which has none of its own for what its members store.
//!
//! Every commit replaces the *seal*. It is the XOR of a hash of each key with its value, so it also shows a record
//! that is missing, extra or old.

use std::collections::BTreeMap;

use super::Records;

#[derive(Default)]
pub struct Seal(BTreeMap<String, u128>);

impl Seal {
    pub fn of(stored: &Records) -> Seal {
        Seal(stored.iter().map(|(key, value)| (key.clone(), hash(key, value))).collect())
    }

    /// Notes that `key` has this value now, or is deleted.
    pub fn set(&mut self, key: &str, value: Option<&[u8]>) {
        match value {
            Some(value) => self.0.insert(key.into(), hash(key, value)),
            None => self.0.remove(key),
        };
    }

    pub fn text(&self) -> String {
        format!("{:032x}", self.0.values().fold(0, |sum, hash| sum ^ hash))
    }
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
