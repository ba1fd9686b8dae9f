//! The processes of a trial, as scenarios and records name them.

use std::fmt;
use std::str::FromStr;

use serde_with::{DeserializeFromStr, SerializeDisplay};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    Etcd,
    Controller,
    Node,
    Source,
    Consumer,
}

/// Such as `node3`. Each role counts from zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, SerializeDisplay, DeserializeFromStr)]
pub struct Who {
    pub role: Role,
    pub number: usize,
}

impl Role {
    pub const ALL: [Role; 5] = [Role::Etcd, Role::Controller, Role::Node, Role::Source, Role::Consumer];

    pub fn name(self) -> &'static str {
        match self {
            Role::Etcd => "etcd",
            Role::Controller => "controller",
            Role::Node => "node",
            Role::Source => "source",
            Role::Consumer => "consumer",
        }
    }

    pub fn is_client(self) -> bool {
        matches!(self, Role::Source | Role::Consumer)
    }

    pub fn number(self, number: usize) -> Who {
        Who { role: self, number }
    }

    pub fn first(self, count: usize) -> impl Iterator<Item = Who> {
        (0..count).map(move |number| self.number(number))
    }
}

impl fmt::Display for Who {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.role.name(), self.number)
    }
}

impl FromStr for Who {
    type Err = String;

    fn from_str(text: &str) -> Result<Who, String> {
        let parse = |role: Role| Some(role.number(text.strip_prefix(role.name())?.parse().ok()?));
        let advice = "write a role and a number: node3, controller0, etcd1, source2 or consumer0";
        Role::ALL.into_iter().find_map(parse).ok_or_else(|| format!("`{text}` is no process; {advice}"))
    }
}

pub fn list(processes: &[Who]) -> String {
    processes.iter().map(Who::to_string).collect::<Vec<_>>().join(", ")
}
