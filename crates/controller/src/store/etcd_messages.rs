//! The few fields of etcd's v3 API that we use. Declared here, the build needs no `protoc`.

use bytes::Bytes;
use prost::Message;

#[derive(Clone, Message)]
pub struct Header {
    #[prost(uint64, tag = "2")]
    pub member_id: u64,
    #[prost(int64, tag = "3")]
    pub revision: i64,
}

#[derive(Clone, Message)]
pub struct KeyValue {
    #[prost(bytes = "vec", tag = "1")]
    pub key: Vec<u8>,
    #[prost(int64, tag = "3")]
    pub mod_revision: i64,
    #[prost(bytes = "bytes", tag = "5")]
    pub value: Bytes,
}

/// One key, or all from `key` up to `end`.
#[derive(Clone, Message)]
pub struct Keys {
    #[prost(bytes = "vec", tag = "1")]
    pub key: Vec<u8>,
    #[prost(string, tag = "2")]
    pub end: String,
}

#[derive(Clone, Message)]
pub struct Found {
    #[prost(message, required, tag = "1")]
    pub header: Header,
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
    #[prost(message, optional, tag = "3")]
    delete: Option<Keys>,
}

/// Holds if `key` has `value`, or else was last changed at `mod_revision`, which is zero for a key that does not exist.
#[derive(Clone, Message)]
pub struct Unchanged {
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(string, tag = "3")]
    key: String,
    #[prost(int64, optional, tag = "6")]
    mod_revision: Option<i64>,
    #[prost(bytes = "bytes", optional, tag = "7")]
    value: Option<Bytes>,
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

/// Any answer, of which only the header is read.
#[derive(Clone, Message)]
pub struct Answer {
    #[prost(message, required, tag = "1")]
    pub header: Header,
}

#[derive(Clone, Message)]
pub struct Member {
    #[prost(uint64, tag = "1")]
    pub id: u64,
    /// Empty until it has first started.
    #[prost(string, tag = "2")]
    pub name: String,
    #[prost(string, repeated, tag = "3")]
    pub peer_urls: Vec<String>,
    #[prost(string, repeated, tag = "4")]
    pub client_urls: Vec<String>,
    #[prost(bool, tag = "5")]
    pub is_learner: bool,
}

#[derive(Clone, Message)]
pub struct MemberList {
    #[prost(message, repeated, tag = "2")]
    pub members: Vec<Member>,
}

#[derive(Clone, Message)]
pub struct MemberId {
    #[prost(uint64, tag = "1")]
    pub id: u64,
}

#[derive(Clone, Message)]
pub struct NewMember {
    #[prost(string, repeated, tag = "1")]
    pub peer_urls: Vec<String>,
    #[prost(bool, tag = "2")]
    pub is_learner: bool,
}

impl Member {
    /// Its name, or else a peer URL.
    pub fn label(&self) -> &str {
        self.peer_urls.first().filter(|_| self.name.is_empty()).unwrap_or(&self.name)
    }

    pub fn has_peer_url(&self, url: &str) -> bool {
        self.peer_urls.iter().any(|own| own == url)
    }
}

impl Keys {
    pub fn one(key: impl AsRef<[u8]>) -> Keys {
        Keys { key: key.as_ref().into(), end: String::new() }
    }
}

impl Operation {
    pub fn put(key: String, value: Bytes) -> Operation {
        Operation { put: Some(Put { key, value }), delete: None }
    }

    pub fn delete(key: impl AsRef<[u8]>) -> Operation {
        Operation { put: None, delete: Some(Keys::one(key)) }
    }
}

impl Unchanged {
    /// Goes by the value that was `seen`, if there was one. Damage can make members disagree on revisions for good.
    pub fn since(key: &str, seen: &KeyValue) -> Unchanged {
        const MOD_REVISION: i32 = 2;
        const VALUE: i32 = 3;
        let key = key.into();
        match seen.value.is_empty() {
            true => {
                Unchanged { target: MOD_REVISION, key, mod_revision: Some(seen.mod_revision), value: None }
            }
            false => Unchanged { target: VALUE, key, mod_revision: None, value: Some(seen.value.clone()) },
        }
    }
}
