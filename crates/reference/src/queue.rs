//! The tokens of one stream that are still needed, by their numbers.

use std::ops::Range;

pub(crate) struct Queue {
    token_bytes: usize,
    /// The number of the first token in `bytes`.
    first: u64,
    bytes: Vec<u8>,
}

impl Queue {
    pub fn new(token_bytes: usize, first: u64) -> Queue {
        Queue { token_bytes, first, bytes: vec![] }
    }

    /// The number of the next token to be pushed.
    pub fn end(&self) -> u64 {
        self.first + (self.bytes.len() / self.token_bytes) as u64
    }

    pub fn push(&mut self, bytes: &[u8]) {
        assert!(bytes.len().is_multiple_of(self.token_bytes), "not a whole number of tokens");
        self.bytes.extend_from_slice(bytes);
    }

    pub fn get(&self, tokens: Range<u64>) -> &[u8] {
        if tokens.is_empty() { &[] } else { &self.bytes[self.offset(tokens.start)..self.offset(tokens.end)] }
    }

    pub fn forget_before(&mut self, token: u64) {
        let token = token.clamp(self.first, self.end());
        // Waiting until half can go keeps the cost of moving the rest in proportion.
        if 2 * self.offset(token) >= self.bytes.len() {
            self.bytes.drain(..self.offset(token));
            self.first = token;
        }
    }

    fn offset(&self, token: u64) -> usize {
        token.checked_sub(self.first).expect("the token is still held") as usize * self.token_bytes
    }
}
