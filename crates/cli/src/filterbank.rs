//! The options of `retune read` for files of beams.

use std::path::PathBuf;

use miette::{IntoDiagnostic, Result, WrapErr, ensure};
use retune_client::Format;
use retune_formats::beam_files::Kind;
use retune_formats::{Observation, Pointing, Source};

#[derive(clap::Args, Default, PartialEq)]
pub struct FilterbankArgs {
    /// For .fil and .dada, the name of what was observed [default: the program's parameter `source_name`]
    #[arg(long, value_name = "NAME", value_parser = Source::parse_name)]
    source_name: Option<String>,
    /// For .fil and .dada, the right ascension of every beam, as 03:32:59.4 or in degrees [default: the parameter `source_ra`]
    #[arg(long, value_name = "ANGLE", requires = "dec", value_parser = Pointing::parse_right_ascension)]
    ra: Option<f64>,
    /// For .fil and .dada, the declination of every beam, as -54:34:43 or in degrees [default: the parameter `source_dec`]
    #[arg(long, value_name = "ANGLE", requires = "ra", allow_hyphen_values = true, value_parser = Pointing::parse_declination)]
    dec: Option<f64>,
    /// For .fil and .dada, a text file with a line for each beam: its right ascension and declination
    #[arg(long, value_name = "FILE", conflicts_with = "ra")]
    pointings: Option<PathBuf>,
    /// For .fil, the bits of each value. With 8, each channel is scaled by its first 256 spectra [default: 32]
    // Eight bits take a quarter of the disk. Off because they round and clip, so the file is no longer the exact
    // output. Turn it on for a search. See journal/filterbank-bits.md.
    #[arg(long, value_parser = ["8", "32"])]
    bits: Option<String>,
}

impl FilterbankArgs {
    /// Refuses the options that this kind of file has no use for.
    pub fn check(&self, kind: Option<Kind>) -> Result<()> {
        ensure!(self.bits.is_none() || kind == Some(Kind::Filterbank), "--bits is only for .fil files");
        ensure!(
            kind.is_some() || *self == FilterbankArgs::default(),
            "--source-name, --ra, --dec and --pointings are only for .fil and .dada files"
        );
        Ok(())
    }

    pub fn format(&self, kind: Kind, observation: Observation, stated: Source) -> Result<Format> {
        let pointings = match (&self.pointings, self.ra.zip(self.dec)) {
            (Some(path), _) => {
                let text = std::fs::read_to_string(path).into_diagnostic();
                let pointings = text.and_then(|text| Pointing::parse_lines(&text).into_diagnostic());
                let pointings = pointings.wrap_err_with(|| format!("cannot read {}", path.display()))?;
                ensure!(!pointings.is_empty(), "{} has no pointings", path.display());
                pointings
            }
            (None, Some((right_ascension, declination))) => vec![Pointing { right_ascension, declination }],
            (None, None) => stated.pointings,
        };
        let source =
            Source { name: self.source_name.clone().or(stated.name), pointings, feeds: stated.feeds };
        Ok(match kind {
            Kind::Dada => Format::Dada { observation, source },
            Kind::Filterbank => {
                Format::Filterbank { observation, source, has_eight_bits: self.bits.as_deref() == Some("8") }
            }
        })
    }
}
