//! The promise that a token keeps its flags in every block that has it.
//!
//! A token's first flag follows from its bytes. The second differs between incarnations, and the nodes refuse a block
//! that changes it.

use bytes::Bytes;
use retune_protocol::{Content, FlagRow};

/// The tokens with the flags that an incarnation gives them.
pub fn flagged(bytes: Bytes, token_bytes: usize, incarnation: u32) -> Content {
    let mut content = Content::from(bytes.clone());
    for (token, at) in bytes.chunks(token_bytes).zip((0..).step_by(token_bytes)) {
        content.flags.push(at..at + token_bytes, FlagRow::new(&[first_flag(token), incarnation as u8 % 2]));
    }
    content
}

/// Only the zeros of a fill may have no flags.
pub(super) fn has_true_flags(Content { bytes, flags }: &Content, token_bytes: usize) -> bool {
    bytes.chunks(token_bytes).zip((0..).step_by(token_bytes)).all(|(token, at)| {
        let Some(row) = flags.row_at(at) else { return token.iter().all(|&byte| byte == 0) };
        let mut flag = [0];
        row.write_to(&mut flag);
        flag == [first_flag(token)]
    })
}

fn first_flag(token: &[u8]) -> u8 {
    u8::from(!token[0].is_multiple_of(5))
}
