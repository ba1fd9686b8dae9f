//! All that decides the bytes of an output's files. Its digest lies beside them, so that `--resume` keeps only what the
//! same command would make again.

use std::fmt::Debug;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use retune_graph::{Program, TableId};
use retune_stages::Loaded;

#[derive(Clone)]
pub struct Recipe(blake3::Hasher);

impl Recipe {
    /// Files are known by their paths, lengths and times of change, since reading them all would cost as much as the work.
    pub fn new(loaded: &Loaded, recordings: &[PathBuf]) -> io::Result<Recipe> {
        let Program { text, defines, includes, .. } = &loaded.program;
        let recipe = Recipe(blake3::Hasher::new()).with((env!("CARGO_PKG_VERSION"), text, defines, includes));
        let tables = (0..loaded.graph.tables.len()).filter_map(|table| loaded.table_file(TableId(table)));
        let mut files = recordings.iter().cloned().chain(tables);
        files.try_fold(recipe, |recipe, file| recipe.with(file.canonicalize()?).with_file(&file))
    }

    pub fn with(mut self, setting: impl Debug) -> Recipe {
        self.0.update(format!("{setting:?}\n").as_bytes());
        self
    }

    fn with_file(self, path: &Path) -> io::Result<Recipe> {
        Ok(self.with(stamp(path)?))
    }

    /// The first line of the provenance of these files, if this recipe has made them as they are now. Renaming them does
    /// not change it.
    pub fn digest_line(&self, files: &[PathBuf]) -> io::Result<String> {
        let whole = files.iter().try_fold(self.clone(), |recipe, file| recipe.with_file(file))?;
        Ok(format!("reprocessed = \"{}\"\n", whole.0.finalize()))
    }
}

/// A file's length and time of change, in quotes. A provenance lists those of the files that may be overwritten.
pub fn stamp(path: &Path) -> io::Result<String> {
    let file = path.metadata()?;
    Ok(format!("\"{} {}.{:09}\"", file.len(), file.mtime(), file.mtime_nsec()))
}
