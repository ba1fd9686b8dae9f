//! A folder with every version of a run's tables, from which its output can be made again without a cluster.
//!
//! `history.toml` lists the versions, and `guests.toml` the guests. Contents are `.npy` files named by their hash, so none is ever overwritten.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use retune_graph::{Position, Shape};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::durable::{replace, sync_folder};
use crate::error::on_file;
use crate::{Error, Problem, npy};

const LIST: &str = "history.toml";
const GUESTS: &str = "guests.toml";
const SUBSCRIPTION: &str = "subscription";

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct History {
    pub run: String,
    /// The program file and its `-D` settings, for people.
    pub program: String,
    pub defines: BTreeMap<String, String>,
    /// A later update cannot act before this position. `None` if there can be no update.
    pub horizon: Option<Position>,
    /// The tables of stages that were removed before the horizon. No update can bear on the run's output any more.
    /// A guest's are named by [`GuestRecord::unique_table`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub removed: Vec<String>,
    /// The guests that have tables, in the order in which they joined.
    #[serde(skip)]
    pub guests: Vec<GuestRecord>,
    /// By rising position.
    #[serde(rename = "version", default)]
    pub versions: Vec<Version>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Version {
    pub table: String,
    pub from: Position,
    /// Of the bare contents, in hexadecimal.
    pub blake3: String,
    pub origin: String,
    /// That of its guest, if an earlier one in the history had the same name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub alias: Option<String>,
}

/// The guests have a file of their own, since release d8f0b98b refuses a list of versions that has them.
#[derive(Serialize, Deserialize)]
struct GuestList {
    run: String,
    #[serde(rename = "guest")]
    guests: Vec<GuestRecord>,
}

/// A guest or a replacement, whose tables are called `name.theirs`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GuestRecord {
    pub id: String,
    pub name: String,
    /// `name#2` and so on, if an earlier guest had the same name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub alias: Option<String>,
    pub program: String,
    pub defines: BTreeMap<String, String>,
    pub from: Position,
    /// Whether its own positions are the run's less `from`, as a replay of it alone needs.
    pub is_aligned: bool,
    /// For each input, how many tokens it had for each position, such as `1/8`. Earlier releases recorded none.
    #[serde(default)]
    pub rates: Vec<String>,
    /// For each input, the run's input that it reads, and its first token there. Empty if it reads any other stream.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub taps: Vec<(String, u64)>,
}

impl GuestRecord {
    /// No other guest of the history has it.
    pub fn unique_name(&self) -> &str {
        self.alias.as_ref().unwrap_or(&self.name)
    }

    /// A name for one of its own tables that no other guest's has.
    pub fn unique_table(&self, table: &str) -> String {
        format!("{}.{table}", self.unique_name())
    }

    /// What it calls a table of the run, if that may be one of its own.
    fn own_name<'a>(&self, table: &'a str) -> Option<&'a str> {
        table.strip_prefix(&self.name)?.strip_prefix('.')
    }

    pub fn owns(&self, version: &Version) -> bool {
        self.own_name(&version.table).is_some() && version.alias == self.alias
    }
}

pub struct Folder(pub PathBuf);

impl Folder {
    pub fn has_history(&self) -> bool {
        self.0.join(LIST).exists()
    }

    pub fn history(&self) -> Result<History, Error> {
        let (mut history, path): (History, _) = (read_toml(&self.0.join(LIST))?, self.0.join(GUESTS));
        if path.exists() {
            let GuestList { run, guests } = read_toml(&path)?;
            history.guests = if run == history.run { guests } else { Vec::new() };
        }
        Ok(history)
    }

    pub fn write_history(&self, history: &History) -> Result<(), Error> {
        if !history.guests.is_empty() {
            let guests = GuestList { run: history.run.clone(), guests: history.guests.clone() };
            let text = toml::to_string(&guests).expect("it is plain data");
            self.write(&self.0.join(GUESTS), |draft| Ok(std::fs::write(draft, text)?))?;
        }
        let text = toml::to_string(history).expect("it is plain data");
        self.write(&self.0.join(LIST), |draft| Ok(std::fs::write(draft, text)?))
    }

    /// The name of the subscription that keeps this folder up to date. A folder that has none yet is given `new`.
    pub fn subscription(&self, new: &str) -> Result<String, Error> {
        let path = self.0.join(SUBSCRIPTION);
        if !path.exists() {
            self.write(&path, |draft| Ok(std::fs::write(draft, format!("{new}\n"))?))?;
        }
        on_file(&path, || Ok(std::fs::read_to_string(&path)?.trim().into()))
    }

    /// Where a version's contents are kept, if they are.
    pub fn path(&self, version: &Version) -> PathBuf {
        self.0.join(format!("{}-{:.32}.npy", version.table, version.blake3))
    }

    /// From here, or else from the file that they first came from, if that has not changed.
    pub fn contents(&self, version: &Version, shape: &Shape) -> Option<Bytes> {
        // An origin is any words, and opening a pipe could wait for ever.
        let files =
            [self.path(version), version.origin.clone().into()].into_iter().filter(|path| path.is_file());
        files.filter_map(|path| npy::read_table(path, shape).ok()).find(|bytes| version.is(bytes))
    }

    pub fn keep(&self, version: &Version, shape: &Shape, bytes: &[u8]) -> Result<(), Error> {
        self.write(&self.path(version), |draft| {
            npy::write_table(draft, shape, bytes).map_err(|error| error.problem)
        })
    }

    fn write(&self, path: &Path, write: impl FnOnce(&Path) -> Result<(), Problem>) -> Result<(), Error> {
        if !self.0.is_dir() {
            on_file(&self.0, || Ok(std::fs::create_dir_all(&self.0).and_then(|()| sync_folder(&self.0))?))?;
        }
        on_file(path, || replace(path, write))
    }
}

fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    on_file(path, || {
        toml::from_str(&std::fs::read_to_string(path)?).map_err(|error| Problem::Unfit(error.to_string()))
    })
}

impl History {
    pub fn of(&self, table: &str) -> impl Iterator<Item = &Version> {
        self.versions.iter().filter(move |version| version.table == table)
    }

    /// Adds the oldest versions, which a controller forgets, from an earlier history of the same run.
    /// Returns false, and adds nothing, if some may have been forgotten before that one knew of them.
    /// `last_forgotten` is the latest position of any that the controller has forgotten.
    pub fn extend_back(&mut self, earlier: &History, last_forgotten: Option<Position>) -> bool {
        if earlier.horizon.is_some() && last_forgotten >= earlier.horizon {
            return false;
        }
        // The run forgets only guests that have left.
        let left = earlier.guests.iter().filter(|old| self.guests.iter().all(|it| it.id != old.id));
        let tables = left.flat_map(|guest| {
            let versions = earlier.versions.iter().filter(|it| guest.owns(it));
            versions.filter_map(|it| Some(guest.unique_table(guest.own_name(&it.table)?)))
        });
        let tables = BTreeSet::from_iter(tables);
        self.merge_guests(&earlier.guests);
        self.removed.extend(tables);
        let begins =
            |old: &Version| self.of(&old.table).find(|it| it.alias == old.alias).map(|first| first.from);
        // Of a table whose stage has been retired, every version may be forgotten.
        let is_forgotten = |old: &&Version| begins(old).is_none_or(|first| old.from < first);
        let forgotten: Vec<_> = earlier.versions.iter().filter(is_forgotten).cloned().collect();
        self.versions.extend(forgotten);
        self.versions.sort_by_key(|version| version.from);
        true
    }

    /// Puts the earlier guests first, and gives an alias to each of ours that has the name of another.
    fn merge_guests(&mut self, earlier: &[GuestRecord]) {
        for guest in std::mem::replace(&mut self.guests, earlier.to_vec()) {
            let namesakes =
                earlier.iter().take_while(|it| it.id != guest.id).filter(|it| it.name == guest.name).count();
            let alias = (namesakes > 0).then(|| format!("{}#{}", guest.name, namesakes + 1));
            self.versions.iter_mut().filter(|it| guest.owns(it)).for_each(|it| it.alias.clone_from(&alias));
            let guest = GuestRecord { alias, ..guest };
            for table in &mut self.removed {
                if let Some(own) = guest.own_name(table) {
                    *table = guest.unique_table(own);
                }
            }
            match self.guests.iter_mut().find(|it| it.id == guest.id) {
                Some(known) => *known = guest,
                None => self.guests.push(guest),
            }
        }
    }
}

impl Version {
    pub fn is(&self, contents: &[u8]) -> bool {
        blake3::hash(contents).to_hex().as_str() == self.blake3
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn guests_are_kept_beside_the_list_of_versions() {
        let directory = tempfile::tempdir().unwrap();
        let folder = Folder(directory.path().into());
        let mut history: History = toml::from_str("run = 'a'\nprogram = ''\ndefines = {}").unwrap();
        let guest = "id = '1'\nname = 'second'\nprogram = ''\ndefines = {}\nfrom = 0\nis_aligned = true";
        history.guests.push(toml::from_str(guest).unwrap());
        folder.write_history(&history).unwrap();
        assert!(!std::fs::read_to_string(folder.0.join(LIST)).unwrap().contains("guest"));
        assert_eq!(folder.history().unwrap().guests, history.guests);

        folder.write_history(&History { run: "b".into(), guests: Vec::new(), ..history }).unwrap();
        assert_eq!(folder.history().unwrap().guests, []);
    }
}
