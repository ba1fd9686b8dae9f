//! The stages that any stream program may want.

pub(crate) mod bulk;
