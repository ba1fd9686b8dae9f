//! Reads what each member of etcd holds. Members apply one log, but each to its own database, which etcd never verifies.

use std::collections::BTreeSet;

use retune_protocol::view::{View, check_format};
use tokio::task::JoinSet;

use super::Records;
use super::etcd_client::{EtcdAccess, EtcdClient};
use super::etcd_messages::{Found, KeyValue, Keys, Member};
use super::etcd_patches::Bases;
use super::etcd_seal::Seal;

/// The keys of one cluster.
#[derive(Clone)]
pub struct Layout {
    pub head: String,
    pub seal: String,
    records: String,
}

/// One member's copy of the store, at one revision.
pub struct MemberCopy {
    pub member: u64,
    /// The default if there is none.
    pub head: KeyValue,
    pub stored: Records,
    /// The whole key of each of `stored`. A damaged one may not be text.
    pub keys: Vec<Vec<u8>>,
    /// What the seal of `stored` should be.
    pub checksum: String,
    /// `None` if an earlier release made the last commit.
    pub fits_seal: Option<bool>,
}

impl MemberCopy {
    pub fn view(&self) -> Option<View> {
        let (_, records) = Bases::load(self.stored.clone()).ok()?;
        check_format(&records).ok()?;
        View::from_entries(&records).ok()
    }
}

impl Layout {
    pub fn of(cluster: &str) -> Layout {
        let key = |name| format!("retune/{cluster}/{name}");
        Layout { head: key("head"), records: key("records/"), seal: key("records0seal") }
    }

    pub fn every_cluster() -> Keys {
        Keys { key: "retune/".into(), end: "retune0".into() }
    }

    /// The names in the answer to a read of [`Layout::every_cluster`].
    pub fn clusters_in(found: &Found) -> impl Iterator<Item = String> {
        let name = |key| str::from_utf8(key).ok()?.strip_prefix("retune/")?.strip_suffix("/head");
        found.entries.iter().filter_map(move |it| name(&it.key)).map(String::from)
    }

    pub fn record(&self, name: &str) -> String {
        format!("{}{name}", self.records)
    }

    /// The head sorts before the records, and the seal just after them.
    pub fn all(&self) -> Keys {
        Keys { key: self.head.clone().into(), end: format!("{}\0", self.seal) }
    }

    /// Takes the answer to a read that includes [`Layout::all`].
    pub fn parse(&self, found: Found) -> MemberCopy {
        let (records, others): (Vec<_>, Vec<_>) =
            found.entries.into_iter().partition(|it| it.key.starts_with(self.records.as_bytes()));
        let find = |key: &str| others.iter().find(|it| it.key == key.as_bytes());
        let seal =
            find(&self.seal).filter(|seal| records.iter().all(|it| it.mod_revision <= seal.mod_revision));
        let name = |key: &[u8]| String::from_utf8_lossy(&key[self.records.len()..]).into_owned();
        let (stored, keys): (Records, _) =
            records.into_iter().map(|it| ((name(&it.key), it.value.into()), it.key)).unzip();
        let checksum = Seal::text_of(&stored);
        MemberCopy {
            member: found.header.member_id,
            head: find(&self.head).cloned().unwrap_or_default(),
            fits_seal: seal.map(|seal| seal.value == checksum),
            stored,
            keys,
            checksum,
        }
    }

    /// Asks all `members` at once. One with several addresses may answer several times.
    pub fn read_copies(&self, access: &EtcdAccess, members: &[Member]) -> JoinSet<Option<MemberCopy>> {
        let ids = BTreeSet::from_iter(members.iter().map(|member| member.id));
        let reads = access.urls_with(members).into_iter().map(|url| {
            let (access, layout, ids) = (access.only(&url), self.clone(), ids.clone());
            async move {
                let found = EtcdClient::new(&access).ok()?.read_patiently(layout.all()).await.ok()?;
                ids.contains(&found.header.member_id).then(|| layout.parse(found))
            }
        });
        reads.collect()
    }
}
