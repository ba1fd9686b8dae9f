//! Sorts recordings into observations, by their headers.

use std::path::{Path, PathBuf};

use miette::{IntoDiagnostic, Result, WrapErr, miette};
use retune_formats::stretch::{Ambiguous, Stretch, recordings};
use retune_formats::{Expected, Reader, Stated};
use retune_graph::Shape;

/// The files of one observation.
#[derive(Clone)]
pub struct Observed {
    /// The earliest comes first.
    pub paths: Vec<PathBuf>,
    /// Its rate is that of tokens, and its start is that of the first of them.
    pub stated: Stated,
    pub source_name: Option<String>,
    pub bytes: u64,
    stretch: Option<Stretch>,
}

impl Observed {
    fn open(paths: Vec<PathBuf>, shape: &Shape, expected: &Expected) -> Result<Observed> {
        let reader = Reader::open(&paths, shape, expected).into_diagnostic()?;
        let contents = reader.contents();
        let stated = contents.map(|it| Stated { start: it.first_time_at(expected.token_rate), ..it.stated });
        Ok(Observed {
            paths,
            stated: stated.unwrap_or_default(),
            source_name: contents.and_then(|it| it.source_name.clone()),
            bytes: reader.tokens() * shape.bytes() as u64,
            stretch: contents.and_then(|it| it.stretch.clone()),
        })
    }

    /// What stands for it in the names of outputs.
    pub fn name(&self) -> String {
        stem(&self.paths[0])
    }
}

fn stem(path: &Path) -> String {
    path.file_stem().unwrap_or_default().display().to_string()
}

pub fn observations(paths: &[PathBuf], shape: &Shape, expected: &Expected) -> Result<Vec<Observed>> {
    let files = paths.iter().map(|path| Observed::open(vec![path.clone()], shape, expected));
    let files = files.collect::<Result<Vec<_>>>()?;
    let unclear = |Ambiguous(a, b)| {
        let [a, b] = [a, b].map(|it| paths[it].display());
        miette!(
            help = "give each of these recordings, with the files that follow it, a command of its own",
            "{a} and {b} begin at the same sample, so it is unclear which of them the other files belong to"
        )
    };
    // Files that are joined may show a time that none of them does alone.
    let join = |numbers: Vec<usize>| match numbers[..] {
        [only] => Ok(files[only].clone()),
        _ => Observed::open(numbers.iter().map(|&it| paths[it].clone()).collect(), shape, expected)
            .wrap_err_with(|| format!("cannot reprocess {}", stem(&paths[numbers[0]]))),
    };
    let stretches = Vec::from_iter(files.iter().map(|it| it.stretch.clone()));
    recordings(&stretches).map_err(unclear)?.into_iter().map(join).collect()
}
