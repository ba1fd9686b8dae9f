//! Rust's errors as the exceptions of `retune.errors`.

use pyo3::exceptions::{PyOSError, PyValueError};
use pyo3::{PyErr, import_exception};
use retune_client::view::GuestEnd;
use retune_client::{Error, Failure};
use retune_graph::{Diagnostic, Fault};

import_exception!(retune.errors, ProgramError);
import_exception!(retune.errors, StageFault);
import_exception!(retune.errors, ClusterError);
import_exception!(retune.errors, Evicted);
import_exception!(retune.errors, SliceTaken);
import_exception!(retune.errors, Unreachable);
import_exception!(retune.errors, OutcomeUnknown);

pub fn program(error: Diagnostic) -> PyErr {
    ProgramError::new_err(format!("\n{}", error.render().trim_end()))
}

pub fn fault(fault: Fault) -> PyErr {
    StageFault::new_err((fault.to_string(), fault.stage, fault.position.0, fault.firing))
}

pub fn cluster(error: Error) -> PyErr {
    match error {
        _ if error.is_outcome_unknown() => OutcomeUnknown::new_err(error.to_string()),
        _ if error.is_slice_taken() => SliceTaken::new_err(error.to_string()),
        Error::Failed(Failure::Halted(halted) | Failure::GuestEnded(GuestEnd::Fault(halted))) => {
            fault(halted)
        }
        Error::Failed(Failure::GuestEnded(GuestEnd::Evicted(at))) => {
            Evicted::new_err((error.to_string(), at.0))
        }
        Error::Program(diagnostic) => program(*diagnostic),
        Error::Invalid(problem) => PyValueError::new_err(problem),
        Error::Unreachable { .. } => Unreachable::new_err(error.to_string()),
        Error::Setup(_) => PyOSError::new_err(error.to_string()),
        _ => ClusterError::new_err(error.to_string()),
    }
}
