//! NumPy's `.npy` files. A stream's first axis is time; a table has no such axis.
//!
//! NumPy has no complex integers, so `ci8`, `ci16` and `ci32` are integers with a last axis of 2.

mod fortran;
mod header;
mod reader;
mod writer;

pub(crate) use header::{Header, describe};
pub(crate) use reader::is_empty_array;
pub use reader::{Reader, read_table};
pub use writer::{Writer, write_table};

use crate::error::on_file;
pub use crate::error::{Error, Problem};
