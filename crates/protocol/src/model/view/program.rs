//! A program as the view holds it. The text of a large one is repetitive, and every process is sent it.

use std::collections::BTreeMap;

use retune_graph::Program;
use serde::{Deserialize, Serialize};

use super::deflated::{deflate, inflate};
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
        PackedProgram { file, defines, deflated: deflate(&(text, includes)) }
    }

    /// `None` if the control store has damaged it.
    pub fn unpack(&self) -> Option<Program> {
        let (text, includes) = inflate(&self.deflated, MAX_PROGRAM_BYTES)?;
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
