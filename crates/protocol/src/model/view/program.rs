//! A program as the view holds it. The text of a large one is repetitive, and every process is sent it.

use std::collections::BTreeMap;

use miniz_oxide::deflate::{CompressionLevel, compress_to_vec};
use miniz_oxide::inflate::decompress_to_vec_with_limit;
use retune_graph::Program;
use serde::{Deserialize, Serialize};

use crate::limits::MAX_PROGRAM_BYTES;

/// Only a controller makes one, so no caller can send a small stream that unpacks to a large one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PackedProgram {
    pub file: String,
    pub defines: BTreeMap<String, String>,
    /// The text and the files that it includes, compressed with DEFLATE.
    deflated: Vec<u8>,
}

impl PackedProgram {
    pub(crate) fn new(program: Program) -> PackedProgram {
        let Program { file, text, defines, includes } = program;
        let encoded = postcard::to_stdvec(&(text, includes)).expect("plain data encodes");
        PackedProgram {
            file,
            defines,
            deflated: compress_to_vec(&encoded, CompressionLevel::DefaultLevel as u8),
        }
    }

    /// `None` if the control store has damaged it.
    pub fn unpack(&self) -> Option<Program> {
        let encoded = decompress_to_vec_with_limit(&self.deflated, MAX_PROGRAM_BYTES).ok()?;
        let (text, includes) = postcard::from_bytes(&encoded).ok()?;
        Some(Program { file: self.file.clone(), text, defines: self.defines.clone(), includes })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unpacking_gives_the_program_back_unless_it_is_too_large() {
        let includes = BTreeMap::from([("a.py".into(), "pass".into())]);
        let program =
            |len| Program { text: "x".repeat(len), includes: includes.clone(), ..Program::default() };
        let largest = program(MAX_PROGRAM_BYTES - 100);
        assert_eq!(PackedProgram::new(largest.clone()).unpack(), Some(largest));
        assert_eq!(PackedProgram::new(program(MAX_PROGRAM_BYTES)).unpack(), None);
    }
}
