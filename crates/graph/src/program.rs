//! A program as it travels: all the text from which any process builds the same graph.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Position;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program {
    /// What messages call the program file.
    pub file: String,
    pub text: String,
    /// The `-D` settings.
    pub defines: BTreeMap<String, String>,
    /// The files of written stages, by the name that `text` gives them.
    pub includes: BTreeMap<String, String>,
}

/// The contents of a table from some position on. Lists of these are sorted by `from`.
#[derive(Clone, Debug)]
pub struct TableVersion {
    pub from: Position,
    /// The BLAKE3 hash of `bytes`.
    pub hash: [u8; 32],
    pub bytes: Bytes,
}

impl TableVersion {
    pub fn new(from: Position, bytes: Bytes) -> TableVersion {
        TableVersion { from, hash: blake3::hash(&bytes).into(), bytes }
    }
}
