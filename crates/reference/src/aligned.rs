//! Bytes that are aligned for any element, as a stage expects its tokens.

use retune_graph::{Shape, TokensMut};

pub(crate) struct Aligned {
    words: Vec<u128>,
    len: usize,
}

impl Aligned {
    pub fn zeroed(len: usize) -> Aligned {
        Aligned { words: vec![0; len.div_ceil(16)], len }
    }

    pub fn joining(head: &[u8], tail: &[u8]) -> Aligned {
        let mut joined = Aligned::zeroed(head.len() + tail.len());
        let bytes: &mut [u8] = bytemuck::cast_slice_mut(&mut joined.words);
        bytes[..head.len()].copy_from_slice(head);
        bytes[head.len()..joined.len].copy_from_slice(tail);
        joined
    }

    pub fn bytes(&self) -> &[u8] {
        &bytemuck::cast_slice(&self.words)[..self.len]
    }

    pub fn tokens<'a>(&'a mut self, shape: &'a Shape) -> TokensMut<'a> {
        TokensMut { shape, bytes: &mut bytemuck::cast_slice_mut(&mut self.words)[..self.len] }
    }
}
