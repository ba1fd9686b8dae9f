//! Compression for the parts of the view that are large and repetitive.

use miniz_oxide::deflate::{CompressionLevel, compress_to_vec};
use miniz_oxide::inflate::decompress_to_vec_with_limit;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Encodes a value, and compresses it with DEFLATE.
pub(super) fn deflate(value: &impl Serialize) -> Vec<u8> {
    let encoded = postcard::to_stdvec(value).expect("plain data encodes");
    compress_to_vec(&encoded, CompressionLevel::DefaultLevel as u8)
}

/// `None` if it is damaged, or its encoding is longer than `max_bytes`.
pub(super) fn inflate<T: DeserializeOwned>(deflated: &[u8], max_bytes: usize) -> Option<T> {
    postcard::from_bytes(&decompress_to_vec_with_limit(deflated, max_bytes).ok()?).ok()
}
