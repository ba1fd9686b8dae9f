//! The few fields of etcd's v3 key-value API that we use. Declared here, the build needs no `protoc`.

use bytes::Bytes;
use prost::Message;

#[derive(Clone, Message)]
pub struct Header {
    #[prost(int64, tag = "3")]
    pub revision: i64,
}

#[derive(Clone, Message)]
pub struct KeyValue {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(int64, tag = "3")]
    pub mod_revision: i64,
    #[prost(bytes = "bytes", tag = "5")]
    pub value: Bytes,
}

/// One key, or all from `key` up to `end`.
#[derive(Clone, Message)]
pub struct Keys {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(string, tag = "2")]
    pub end: String,
}

#[derive(Clone, Message)]
pub struct Found {
    #[prost(message, repeated, tag = "2")]
    pub entries: Vec<KeyValue>,
}

#[derive(Clone, Message)]
pub struct Put {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(bytes = "bytes", tag = "2")]
    pub value: Bytes,
}

#[derive(Clone, Message)]
pub struct Operation {
    #[prost(message, optional, tag = "2")]
    put: Option<Put>,
}

/// Holds if `key` was last changed at `mod_revision`, which is zero for a key that does not exist.
#[derive(Clone, Message)]
pub struct Unchanged {
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(string, tag = "3")]
    key: String,
    #[prost(int64, optional, tag = "6")]
    mod_revision: Option<i64>,
}

#[derive(Clone, Message)]
pub struct Transaction {
    #[prost(message, repeated, tag = "1")]
    pub conditions: Vec<Unchanged>,
    #[prost(message, repeated, tag = "2")]
    pub operations: Vec<Operation>,
}

#[derive(Clone, Message)]
pub struct Outcome {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(bool, tag = "2")]
    pub succeeded: bool,
}

#[derive(Clone, Message)]
pub struct Compaction {
    #[prost(int64, tag = "1")]
    pub revision: i64,
}

impl Keys {
    pub fn one(key: &str) -> Keys {
        Keys { key: key.into(), end: String::new() }
    }

    /// All that begin with `folder` and a slash.
    pub fn under(folder: &str) -> Keys {
        Keys { key: format!("{folder}/"), end: format!("{folder}0") }
    }
}

impl Operation {
    pub fn put(key: String, value: Bytes) -> Operation {
        Operation { put: Some(Put { key, value }) }
    }
}

impl Unchanged {
    pub fn since(key: &str, mod_revision: i64) -> Unchanged {
        const MOD_REVISION: i32 = 2;
        Unchanged { target: MOD_REVISION, key: key.into(), mod_revision: Some(mod_revision) }
    }
}
