//! The words by which every command names a program.

use std::collections::BTreeMap;
use std::path::PathBuf;

use retune_stages::Loaded;

#[derive(clap::Args)]
pub struct ProgramArgs {
    /// The program file
    pub program: PathBuf,
    /// Set a parameter, or name a table's .npy file
    #[arg(short = 'D', value_name = "NAME=VALUE", value_parser = assignment)]
    pub defines: Vec<(String, String)>,
}

impl ProgramArgs {
    pub fn load(&self) -> miette::Result<Loaded> {
        expect_one_value_each(&self.defines)?;
        Ok(retune_stages::load(&self.program, self.defines.iter().cloned())?)
    }
}

/// Refuses two `-D` settings that disagree, since one of them would be ignored.
pub fn expect_one_value_each(defines: &[(String, String)]) -> miette::Result<()> {
    let mut values = BTreeMap::new();
    for (name, value) in defines {
        if let Some(other) = values.insert(name, value).filter(|&other| other != value) {
            miette::bail!(help = "remove one", "-D sets `{name}` to both {other} and {value}");
        }
    }
    Ok(())
}

/// Parses `name=value`.
pub fn assignment(word: &str) -> Result<(String, String), String> {
    let (name, value) = word.split_once('=').ok_or("expected a name, `=` and a value")?;
    Ok((name.into(), value.into()))
}
