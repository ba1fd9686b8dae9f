//! Sorts recordings into observations, by their headers.

use std::collections::BTreeMap;
use std::path::PathBuf;

use miette::{IntoDiagnostic, Result, bail};
use retune_formats::{Expected, Reader, Stated};
use retune_graph::Shape;

/// The files of one observation.
pub struct Observed {
    /// The earliest comes first.
    pub paths: Vec<PathBuf>,
    /// Its rate is that of tokens, and its start is that of the first of them.
    pub stated: Stated,
    pub source_name: Option<String>,
    pub bytes: u64,
}

impl Observed {
    /// What stands for it in the names of outputs.
    pub fn name(&self) -> String {
        self.paths[0].file_stem().unwrap_or_default().display().to_string()
    }
}

/// Files are joined if their headers give one start, rate and band, and places in that observation.
/// The observations keep the order in which they were first named.
pub fn observations(paths: &[PathBuf], shape: &Shape, expected: &Expected) -> Result<Vec<Observed>> {
    let (mut groups, mut numbers) = (Vec::<Vec<(u64, Observed)>>::new(), BTreeMap::new());
    for path in paths {
        let reader = Reader::open(&[path], shape, expected).into_diagnostic()?;
        let contents = reader.contents();
        let file = Observed {
            paths: vec![path.clone()],
            stated: contents.map(|it| Stated { start: it.first_time(), ..it.stated }).unwrap_or_default(),
            source_name: contents.and_then(|it| it.source_name.clone()),
            bytes: reader.tokens() * shape.bytes() as u64,
        };
        let is_joinable = file.stated.start.is_some() && Reader::can_join(path);
        let place = contents.and_then(|it| it.place.clone()).filter(|_| is_joinable);
        let first = place.as_ref().map_or(0, |it| it.1);
        let key = place.map(|it| (it.0, file.source_name.clone()));
        let number = key.map_or(groups.len(), |key| *numbers.entry(key).or_insert(groups.len()));
        groups.resize_with(groups.len().max(number + 1), Vec::new);
        groups[number].push((first, file));
    }
    Ok(groups.into_iter().map(join).collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
}

/// Takes files with the number of their first tokens. Those that all begin together, as beams do, stay apart.
fn join(mut files: Vec<(u64, Observed)>) -> Result<Vec<Observed>> {
    files.sort_by_key(|it| it.0);
    if files.iter().all(|it| it.0 == files[0].0) {
        return Ok(files.into_iter().map(|it| it.1).collect());
    }
    if let Some([a, b]) = files.array_windows().find(|[a, b]| a.0 == b.0) {
        let [a, b] = [a, b].map(|it| it.1.paths[0].display());
        bail!(
            help = "give each of these recordings, with the files that follow it, a command of its own",
            "{a} and {b} begin at the same sample, so it is unclear which of them the other files belong to"
        );
    }
    let joined = files.into_iter().map(|it| it.1).reduce(|mut all, next| {
        all.paths.extend(next.paths);
        Observed { bytes: all.bytes + next.bytes, ..all }
    });
    Ok(Vec::from_iter(joined))
}
