//! The files of one output of one observation. They get their names only when they are whole.

use std::fs;
use std::io;
use std::path::PathBuf;

use miette::{IntoDiagnostic, Result, WrapErr};
use retune_client::{Format, OutputFiles};
use retune_formats::durable::{replace_through, sync_folder};
use retune_formats::overwrite::{Lock, holds_data, provenance_path, remove_provenance};
use retune_graph::Graph;

use super::recipe::{Recipe, stamp};
use crate::overwrite::claim;

pub struct Product {
    pub output: String,
    pub format: Format,
    /// With `{beam}`, if there is a file for each.
    path: PathBuf,
    /// The provenance of the first stands for all.
    pub files: Vec<PathBuf>,
    recipe: Recipe,
}

impl Product {
    pub fn new(
        graph: &Graph,
        output: &str,
        path: PathBuf,
        format: Format,
        recipe: Recipe,
    ) -> Result<Product> {
        let files = OutputFiles::new(graph, output, &path, format.clone()).into_diagnostic()?;
        let files = files.paths().into_iter().map(PathBuf::from).collect();
        let recipe = recipe.with((output, &format));
        Ok(Product { output: output.into(), format, path, files, recipe })
    }

    /// Whether its files are there, just as its recipe made them.
    pub fn is_made(&self) -> bool {
        self.recipe.digest_line(&self.files).is_ok_and(|it| self.provenance().starts_with(&it))
    }

    /// A file that `reprocess` has not made, from whatever recipe. A provenance outlasts files that are deleted or replaced.
    pub fn stranger(&self) -> Option<&PathBuf> {
        let provenance = self.provenance();
        self.files.iter().find(|it| holds_data(it) && !stamp(it).is_ok_and(|it| provenance.contains(&it)))
    }

    fn provenance(&self) -> String {
        fs::read_to_string(provenance_path(&self.files[0])).unwrap_or_default()
    }

    pub fn occupied(&self) -> Option<&PathBuf> {
        self.files.iter().find(|it| holds_data(it))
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
        self.rename()
            .into_diagnostic()
            .wrap_err_with(|| format!("cannot write {}", self.product.path.display()))
    }

    /// The provenance goes first. It then fits no files until all have their names, so it also lists those that they replace.
    fn rename(&self) -> io::Result<()> {
        let Product { files, recipe, path, .. } = self.product;
        let drafts =
            Vec::from_iter(files.iter().map(|it| self.folder.join(it.file_name().unwrap_or_default())));
        let stamps = Vec::from_iter(drafts.iter().chain(files).filter_map(|it| stamp(it).ok()));
        let provenance = format!("{}files = [{}]\n", recipe.digest_line(&drafts)?, stamps.join(", "));
        let write = |draft: &_| fs::write(draft, provenance);
        replace_through(&provenance_path(&drafts[0]), &provenance_path(&files[0]), write)?;
        files[1..].iter().try_for_each(|file| remove_provenance(file))?;
        drafts.iter().zip(files).try_for_each(|(draft, file)| fs::rename(draft, file))?;
        sync_folder(path)
    }
}

impl Drop for Draft<'_> {
    fn drop(&mut self) {
        // What stays is cleared away by the next attempt.
        let _ = fs::remove_dir_all(&self.folder);
    }
}
