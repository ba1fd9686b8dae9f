//! The operator's commands, as plain data.

use super::recipe::Recipe;

/// The arguments of `add` or `replace`.
#[derive(Clone, Debug, Default)]
pub struct Join {
    pub name: String,
    pub recipe: Recipe,
    pub at: Option<u64>,
    pub replaces: bool,
    pub mends: Option<String>,
    /// The stream that its `x` reads, if that is not the input.
    pub reads: Option<String>,
    /// `-D gains=...`
    pub given: Option<i32>,
    /// `--drop gains`
    pub drops: bool,
    /// `--carry gains=...`
    pub carries: Option<String>,
}

/// The arguments of `remove`.
#[derive(Clone, Debug, Default)]
pub struct Leave {
    pub name: String,
    pub at: Option<u64>,
    pub discards: bool,
    pub next: Option<String>,
    pub drops: bool,
}

impl Join {
    pub fn guest(name: &str, recipe: &Recipe, at: u64) -> Join {
        Join { name: name.into(), recipe: recipe.clone(), at: Some(at), ..Join::default() }
    }

    pub fn scan(name: &str, recipe: &Recipe, at: u64) -> Join {
        Join { replaces: true, ..Join::guest(name, recipe, at) }
    }
}

impl Leave {
    pub fn at(name: &str, at: u64) -> Leave {
        Leave { name: name.into(), at: Some(at), ..Leave::default() }
    }
}
