//! Bytes between NumPy and Rust.
#![allow(unsafe_code)] // NumPy lends us its buffers.

use std::ffi::c_int;
use std::sync::Arc;

use bytes::Bytes;
use pyo3::buffer::{PyBuffer, PyUntypedBuffer};
use pyo3::exceptions::PyValueError;
use pyo3::ffi;
use pyo3::prelude::*;
use retune_buffer::PAGE;
use retune_graph::Shape;
use retune_strided::{Axis, strides};
use rustix::mm::{Advice, madvise};

/// NumPy too asks for huge pages from this size on.
const MIN_HUGE_BYTES: usize = 4 << 20;

/// If more bytes than this stay side by side, NumPy's own copy uses most of each cache line.
const MAX_SHORT_RUN: usize = 32;
/// The largest element that [`retune_strided`] moves.
const MAX_CELL_BYTES: usize = 16;
/// An array is reordered in pieces that stay in the cache, unless they would use only a part of each line that they read.
const PIECE_BYTES: usize = 256 << 10;
const MIN_PIECE_ROWS: usize = 64;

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

/// Bytes that Python takes over without a copy. An array that is made from them can be changed.
#[pyclass]
pub struct Owned(pub Vec<u8>);

impl Owned {
    /// Has room for `len` bytes if the system allows. Huge pages make their first touch several times cheaper.
    pub fn with_room(len: usize) -> Owned {
        let mut bytes = Vec::<u8>::new();
        if bytes.try_reserve_exact(len).is_ok() && len >= MIN_HUGE_BYTES {
            let skipped = bytes.as_ptr().addr().wrapping_neg() % PAGE;
            // SAFETY: the range is the vector's, and this advice changes no contents.
            let _ = unsafe {
                madvise(bytes.as_mut_ptr().add(skipped).cast(), len - skipped, Advice::LinuxHugepage)
            };
        }
        Owned(bytes)
    }

    pub fn copy_of(bytes: &[u8]) -> Owned {
        let mut owned = Owned::with_room(bytes.len());
        owned.0.extend_from_slice(bytes);
        owned
    }
}

#[pymethods]
impl Owned {
    unsafe fn __getbuffer__(this: Bound<'_, Self>, view: *mut ffi::Py_buffer, flags: c_int) -> PyResult<()> {
        let bytes = &mut this.try_borrow_mut()?.0;
        let (start, len) = (bytes.as_mut_ptr().cast(), bytes.len().cast_signed());
        // SAFETY: the view keeps this object alive, and nothing in Rust uses its bytes once Python has it.
        match unsafe { ffi::PyBuffer_FillInfo(view, this.as_ptr(), start, len, 0, flags) } {
            0 => Ok(()),
            _ => Err(PyErr::fetch(this.py())),
        }
    }
}

/// The bytes of a transposed array in C order, copied a tile at a time. NumPy would miss the cache for each element.
/// It is `None` for an array that NumPy copies well, or that has an axis which repeats or runs backwards.
#[pyfunction]
pub fn in_c_order(array: &Bound<'_, PyAny>) -> PyResult<Option<Owned>> {
    let buffer = PyUntypedBuffer::get(array)?;
    let mut axes = Vec::from_iter(buffer.shape().iter().copied().zip(buffer.strides().iter().copied()));
    axes.retain(|&(len, _)| len != 1);
    let mut run = buffer.item_size();
    while let Some((len, _)) = axes.pop_if(|(_, stride)| *stride == run.cast_signed()) {
        run *= len;
    }
    let is_plain = buffer.suboffsets().is_none() && axes.iter().all(|&(_, stride)| stride > 0);
    if !is_plain || axes.is_empty() || run > MAX_SHORT_RUN || buffer.len_bytes() == 0 {
        return Ok(None);
    }

    let (mut lens, mut steps): (Vec<_>, Vec<_>) =
        axes.into_iter().map(|(len, stride)| (len, stride.cast_unsigned())).unzip();
    let reach = run + lens.iter().zip(&steps).map(|(len, step)| (len - 1) * step).sum::<usize>();
    let cell = 1 << steps.iter().fold(run | MAX_CELL_BYTES, |bits, step| bits | step).trailing_zeros();
    lens.push(run / cell);
    steps.push(cell);
    let axis = |(at, to): (usize, usize)| Axis { len: lens[at], from: steps[at] / cell, to };
    let mut axes = Vec::from_iter(strides(&lens).into_iter().enumerate().map(axis));
    // SAFETY: as for `Lent`. From its first element to its last, an array lies within the memory of its base.
    let from = unsafe { std::slice::from_raw_parts(buffer.buf_ptr().cast::<u8>(), reach) };

    let (outer, mut owned) = (axes[0], Owned::with_room(buffer.len_bytes()));
    let rows = (PIECE_BYTES / (outer.to * cell)).max(MIN_PIECE_ROWS);
    array.py().detach(|| {
        for first in (0..outer.len).step_by(rows) {
            let done = owned.0.len();
            axes[0].len = rows.min(outer.len - first);
            owned.0.resize(done + axes[0].len * outer.to * cell, 0);
            retune_strided::copy(&from[first * outer.from * cell..], &mut owned.0[done..], cell, &axes);
        }
    });
    Ok(Some(owned))
}

/// An element type's name, and each axis with its length.
pub type Token = (&'static str, Vec<(String, usize)>);

pub fn token(shape: &Shape) -> Token {
    (shape.elem.name(), shape.axes.iter().map(|axis| (axis.name.clone(), axis.len)).collect())
}
