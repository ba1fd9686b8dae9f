//! Carves a kernel's working memory into typed arrays.

use bytemuck::Pod;

pub const CACHE_LINE: usize = 64;

pub struct Scratch<'a> {
    /// None while measuring.
    rest: Option<&'a mut [u8]>,
    taken: usize,
}

impl<'a> Scratch<'a> {
    pub fn new(bytes: &'a mut [u8]) -> Scratch<'a> {
        Scratch { rest: Some(bytes), taken: 0 }
    }

    /// The bytes that `carve` would take. Running the real code on empty arrays keeps the two in step.
    pub fn measure<T>(carve: impl FnOnce(&mut Scratch<'static>) -> T) -> usize {
        let mut scratch = Scratch { rest: None, taken: 0 };
        carve(&mut scratch);
        scratch.taken
    }

    /// All that has not been taken.
    pub fn rest(&mut self) -> &'a mut [u8] {
        self.rest.take().unwrap_or_default()
    }

    /// `len` values that hold rubbish, starting on a cache line.
    pub fn take<T: Pod>(&mut self, len: usize) -> &'a mut [T] {
        let bytes = len.saturating_mul(size_of::<T>());
        let padded = bytes.checked_next_multiple_of(CACHE_LINE).unwrap_or(usize::MAX);
        self.taken = self.taken.saturating_add(padded);
        let Some(rest) = &mut self.rest else { return &mut [] };
        let taken = rest.split_off_mut(..padded).expect("as much scratch as the recipe asked for");
        bytemuck::cast_slice_mut(&mut taken[..bytes])
    }
}
