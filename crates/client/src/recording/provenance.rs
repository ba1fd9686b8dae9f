//! A file knows how many tokens it has, but not of which stream or from where. That is kept in a hidden
//! file beside it, its *provenance*, by which a later recording can tell that it should go on.

use std::io::ErrorKind;
use std::path::Path;

use retune_formats::beam_files::Measured;
use retune_formats::durable::replace_through;
use retune_formats::overwrite::{provenance_path, remove_provenance};
use retune_graph::Slice;
use retune_protocol::Heard;
use retune_protocol::status::Filled;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use super::{RecordedLosses, failed};
use crate::Result;

const MAX_FINGERPRINT_BYTES: usize = 1 << 20;
/// Release c374c22e wrote this before the digest of files whose levels differ.
const OWN_LEVELS: &str = "own-levels:";

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Provenance {
    pub run: String,
    pub output: String,
    /// The output's number, since a run may use a name again. Earlier releases did not write it.
    pub output_number: Option<usize>,
    /// The one that the file's tokens were last confirmed for. Earlier releases did not write it.
    pub subscription: Option<String>,
    /// The number of the file's first token.
    pub first: u64,
    pub slice: Slice,
    /// It is written just before the first token.
    pub fingerprint: Option<Fingerprint>,
    /// For files of beams, which cannot say so themselves. It is written before any of those tokens is confirmed.
    pub synced: Option<Synced>,
    /// The input of the run that is zeros, because its source was absent.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub filled: Vec<Filled>,
    /// How far the void tokens in `lost` are up to date. Earlier releases do not say, so none of their tokens is declared void.
    pub heard: Option<Heard>,
    /// The tokens that lost input has touched, and that input.
    #[serde(default, skip_serializing_if = "RecordedLosses::is_empty")]
    pub lost: RecordedLosses,
}

/// What the files of beams are known to have on disk.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Synced {
    pub tokens: u64,
    /// A digest of the first spectrum of every file, if there is a token.
    pub first_spectra: Option<String>,
    /// Likewise of the last, since many recordings begin with zeros. Earlier releases did not write it.
    pub last_spectra: Option<String>,
    /// For each file of eight bits. Earlier releases did not write it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub levels: Vec<Measured>,
    /// Whether the Stokes parameters were turned into the sky's. Earlier releases never did that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_converted: bool,
}

/// A digest of a file's first tokens, which shows if somebody has put other contents under its name.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Fingerprint {
    pub bytes: usize,
    digest: String,
}

impl Fingerprint {
    pub fn of(tokens: &[u8]) -> Fingerprint {
        let bytes = tokens.len().min(MAX_FINGERPRINT_BYTES);
        Fingerprint { bytes, digest: blake3::hash(&tokens[..bytes]).to_hex().to_string() }
    }
}

impl Provenance {
    /// A file that cannot be read is an error: with `force`, a recording that has no provenance starts afresh.
    pub fn read(path: &Path) -> Result<Option<Provenance>> {
        let path = provenance_path(path);
        match std::fs::read(&path) {
            Ok(bytes) => Ok(toml::from_slice(&bytes).ok().map(Provenance::unmarked)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(retune_formats::Error { path, problem: error.into() }.into()),
        }
    }

    fn unmarked(mut self) -> Provenance {
        if let Some(Synced { first_spectra: Some(digest), .. }) = &mut self.synced {
            *digest = digest.trim_start_matches(OWN_LEVELS).into();
        }
        self
    }

    /// Brings the list up to date with the cluster's, which forgets its oldest entries in the end. An open fill
    /// that is no longer listed turned out to be empty.
    pub fn record_fills(&mut self, current: &[Filled]) {
        self.filled.retain(|old| old.end.is_some() && !current.contains(old));
        self.filled.extend_from_slice(current);
    }

    /// Writes on another thread, so that a slow disk does not hold up the consumer's links.
    pub async fn write_apart(&self, path: &Path) -> Result<()> {
        let (provenance, path) = (self.clone(), path.to_owned());
        spawn_blocking(move || provenance.write(&path)).await.expect("writing panicked")
    }

    pub fn remove(path: &Path) -> Result<()> {
        remove_provenance(path).map_err(failed(&provenance_path(path)))
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        let (path, text) = (provenance_path(path), toml::to_string(self).expect("it is plain data"));
        let draft = path.with_added_extension("draft");
        replace_through(&draft, &path, |draft| std::fs::write(draft, text)).map_err(failed(&path))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_mark_of_an_earlier_release_is_no_part_of_a_digest() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("beam0.fil");
        let text = "run = 'a'\noutput = 'b'\nfirst = 0\n[slice]\n[synced]\ntokens = 1\nfirst_spectra = 'own-levels:digest'";
        std::fs::write(provenance_path(&path), text).unwrap();
        let synced = Provenance::read(&path).unwrap().unwrap().synced.unwrap();
        assert_eq!(synced.first_spectra.unwrap(), "digest");
    }
}
