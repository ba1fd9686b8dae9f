//! The files of one output of one observation. They get their names only when they are whole.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use miette::{IntoDiagnostic, Result, WrapErr, ensure};
use retune_client::{Format, OutputFiles};
use retune_formats::beam_files::BEAM;
use retune_formats::durable::sync_folder;
use retune_formats::overwrite::{Lock, remove_provenance};
use retune_graph::Graph;

use crate::overwrite::claim;

pub struct Product {
    pub output: String,
    pub format: Format,
    /// With `{beam}`, if there is a file for each.
    path: PathBuf,
    pub files: Vec<PathBuf>,
}

impl Product {
    pub fn new(graph: &Graph, output: &str, path: PathBuf, format: Format) -> Result<Product> {
        let is_in_one_folder = path.parent().is_some_and(|it| !it.to_string_lossy().contains(BEAM));
        ensure!(is_in_one_folder, "{BEAM} must be in the name of the file, and not of a folder");
        let files = OutputFiles::new(graph, output, &path, format.clone()).into_diagnostic()?;
        let files = files.paths().into_iter().map(PathBuf::from).collect();
        Ok(Product { output: output.into(), format, path, files })
    }

    /// Clears away the draft of a command that was killed. Unless `overwrites`, it refuses a file that holds data.
    pub fn begin(&self, overwrites: bool) -> Result<Draft<'_>> {
        let name = self.path.file_name().unwrap_or_default();
        let folder = self
            .path
            .with_file_name(format!(".{}.part", self.files[0].file_name().unwrap_or_default().display()));
        let cannot = || format!("cannot write {}", self.path.display());
        fs::create_dir_all(folder.with_file_name("")).into_diagnostic().wrap_err_with(cannot)?;
        let locks = self.files.iter().map(|file| claim(file, overwrites)).collect::<Result<_>>()?;
        // If it stays, making it anew fails.
        let _ = fs::remove_dir_all(&folder);
        fs::create_dir(&folder).into_diagnostic().wrap_err_with(cannot)?;
        Ok(Draft { product: self, path: folder.join(name), folder, _locks: locks })
    }
}

/// A hidden folder beside the files. It is removed when this is dropped.
pub struct Draft<'a> {
    pub product: &'a Product,
    /// What to write to.
    pub path: PathBuf,
    folder: PathBuf,
    _locks: Vec<Lock>,
}

impl Draft<'_> {
    pub fn publish(self) -> Result<()> {
        let rename = |file: &Path| {
            remove_provenance(file)?;
            let draft = self.folder.join(file.file_name().ok_or(ErrorKind::InvalidFilename)?);
            fs::rename(draft, file)
        };
        let renamed = self.product.files.iter().try_for_each(|file| rename(file));
        let synced = renamed.and_then(|()| sync_folder(&self.product.path));
        synced.into_diagnostic().wrap_err_with(|| format!("cannot write {}", self.product.path.display()))
    }
}

impl Drop for Draft<'_> {
    fn drop(&mut self) {
        // What stays is cleared away by the next attempt.
        let _ = fs::remove_dir_all(&self.folder);
    }
}
