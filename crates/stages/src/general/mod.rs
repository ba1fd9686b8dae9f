//! The stages that any stream program may want. docs/stages.md defines them for users.

pub(crate) mod axes;
pub(crate) mod bulk;
pub(crate) mod combine;
pub(crate) mod filter;
pub(crate) mod map;
pub(crate) mod movement;
mod numeric;
pub(crate) mod recursive;
pub(crate) mod reduce;
pub(crate) mod reshape;
mod running;
pub(crate) mod scalar;
mod trace;
