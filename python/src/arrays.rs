//! Bytes between NumPy and Rust.
#![allow(unsafe_code)] // NumPy lends us its buffers.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use pyo3::buffer::PyBuffer;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyByteArray;
use retune_graph::Shape;

/// The memory of a caller's array, for the length of one call. What outlasts the call must be a copy,
/// because the caller may then change the array.
#[derive(Clone)]
pub struct Lent(Arc<PyBuffer<u8>>);

impl<'py> FromPyObject<'_, 'py> for Lent {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, 'py, PyAny>) -> PyResult<Lent> {
        let buffer = PyBuffer::get(&object)?;
        if !buffer.is_c_contiguous() {
            return Err(PyValueError::new_err("the array is not contiguous"));
        }
        Ok(Lent(Arc::new(buffer)))
    }
}

impl AsRef<[u8]> for Lent {
    fn as_ref(&self) -> &[u8] {
        if self.0.len_bytes() == 0 {
            return &[];
        }
        // SAFETY: the exporter keeps this contiguous memory in place until the buffer is released. As with
        // NumPy's own functions, the caller must not change an array from another thread during a call.
        unsafe { std::slice::from_raw_parts(self.0.buf_ptr().cast(), self.0.len_bytes()) }
    }
}

impl Lent {
    pub fn shared(&self) -> Bytes {
        Bytes::from_owner(self.clone())
    }

    pub fn copied(&self) -> Bytes {
        Bytes::copy_from_slice(self.as_ref())
    }
}

/// Becomes a `bytearray`, so that the array made from it can be changed.
pub struct Owned(pub Bytes);

impl<'py> IntoPyObject<'py> for Owned {
    type Target = PyByteArray;
    type Output = Bound<'py, PyByteArray>;
    type Error = Infallible;

    fn into_pyobject(self, py: Python<'py>) -> Result<Self::Output, Infallible> {
        Ok(PyByteArray::new(py, &self.0))
    }
}

/// An element type's name, and each axis with its length.
pub type Token = (&'static str, Vec<(String, usize)>);

pub fn token(shape: &Shape) -> Token {
    (shape.elem.name(), shape.axes.iter().map(|axis| (axis.name.clone(), axis.len)).collect())
}
