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
        let Program { file, text, mut defines, includes } = program;
        defines.remove(Program::RUN_CLOCK);
        PackedProgram { file, defines, deflated: deflate(&(text, includes)) }
    }

    /// A guest that joined before version 30 counts time from its own start. It goes on doing so, to keep its bits.
    pub(crate) fn of_guest(program: Program) -> PackedProgram {
        let mut packed = PackedProgram::new(program);
        packed.defines.insert(Program::RUN_CLOCK.into(), String::new());
        packed
    }

    /// See [`retune_graph::Graph::on_run_clock`].
    pub fn has_run_clock(&self) -> bool {
        self.defines.contains_key(Program::RUN_CLOCK)
    }

    /// `None` if the control store has damaged it.
    pub fn unpack(&self) -> Option<Program> {
        let (text, includes) = inflate(&self.deflated, MAX_PROGRAM_BYTES)?;
        let mut defines = self.defines.clone();
        defines.remove(Program::RUN_CLOCK);
        Some(Program { file: self.file.clone(), text, defines, includes })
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
