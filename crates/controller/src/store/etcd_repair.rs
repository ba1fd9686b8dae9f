//! Verifies and repairs the other members of etcd before one gives up its data in order to rejoin.
//!
//! A learner copies the database of etcd's leader unchecked, so restarts in turn would spread one member's damage to all.
//! A leading controller repairs the members too, but there may be none.
//!
//! Each repair is conditional on the head. So it writes only what the sound members hold already, and does nothing if a
//! controller has written since.

use std::collections::{BTreeMap, BTreeSet};

use tokio::task::JoinSet;
use tonic::Status;

use super::etcd_client::{EtcdAccess, EtcdClient};
use super::etcd_copies::{Layout, MemberCopy};
use super::etcd_messages::{Found, KeyValue, Operation, Transaction, Unchanged};
use super::etcd_seal::Seal;

pub enum Verdict {
    Sound,
    /// The members differ on the records of this cluster, or are all damaged, and none can be verified.
    BeyondRepair(String),
}

/// Fails if too few members answer, or if it has tried a repair. It should then be called again.
pub async fn verify(
    client: &mut EtcdClient,
    access: &EtcdAccess,
    peer_urls: &str,
) -> Result<Verdict, Status> {
    // A member whose head stands still between two readings has all that the others showed at the first, unless it is damaged.
    let first = read_members(client, access, peer_urls).await?;
    let second = read_members(client, access, peer_urls).await?;
    if !first.keys().eq(second.keys()) {
        return Err(Status::unavailable("a member came or went"));
    }
    for cluster in BTreeSet::from_iter(first.values().flat_map(Layout::clusters_in)) {
        let layout = Layout::of(&cluster);
        let parse = |found: &Found| layout.parse(found.clone());
        let [copies, later] = [&first, &second].map(|it| Vec::from_iter(it.values().map(parse)));
        // A seal whose key is damaged reads as none, as if an earlier release had made the last commit.
        let has_bad_seal = |copy: &MemberCopy| match copy.fits_seal {
            Some(fits) => !fits,
            None => copies.iter().any(|it| it.head.value == copy.head.value && it.fits_seal == Some(true)),
        };
        let is_suspect = |(copy, later): (&MemberCopy, &MemberCopy)| {
            let is_comparable =
                |other: &MemberCopy| [later, other].iter().any(|it| it.head.value == copy.head.value);
            has_bad_seal(copy) || copies.iter().any(|it| it.checksum != copy.checksum && is_comparable(it))
        };
        if copies.iter().zip(&later).any(is_suspect) {
            let Some(sound) = sound_copy(&copies) else {
                return match copies
                    .iter()
                    .zip(&later)
                    .all(|(copy, later)| copy.head.value == later.head.value)
                {
                    true => Ok(Verdict::BeyondRepair(cluster)),
                    false => {
                        Err(Status::aborted("the leading controller has yet to repair a damaged member"))
                    }
                };
            };
            for copy in copies.iter().filter(|it| it.checksum != sound.checksum || has_bad_seal(it)) {
                repair(client, &layout, copy, sound).await?;
            }
            return Err(Status::aborted("the members hold different records"));
        }
    }
    Ok(Verdict::Sound)
}

/// What each voter holds of every cluster, but for the member at `peer_urls`. Most of them must answer.
async fn read_members(
    client: &mut EtcdClient,
    access: &EtcdAccess,
    peer_urls: &str,
) -> Result<BTreeMap<u64, Found>, Status> {
    let mut voters = client.members().await?;
    voters.retain(|it| !it.is_learner && !peer_urls.split(',').any(|url| it.has_peer_url(url)));
    let mut reads = JoinSet::from_iter(access.urls_with(&voters).into_iter().map(|url| {
        let access = access.only(&url);
        async move { EtcdClient::new(&access).ok()?.read_patiently(Layout::every_cluster()).await.ok() }
    }));
    let mut answers = BTreeMap::new();
    while answers.len() < voters.len()
        && let Some(read) = reads.join_next().await
    {
        let found = read.expect("reading a member panicked").map(|it| (it.header.member_id, it));
        answers.extend(found.filter(|(id, _)| voters.iter().any(|it| it.id == *id)));
    }
    match 2 * answers.len() > voters.len() {
        true => Ok(answers),
        false => Err(Status::unavailable("too few of the other members answer")),
    }
}

/// A copy that fits its seal and has missed no commit. A member with a damaged head keeps old records under their old seal.
fn sound_copy(copies: &[MemberCopy]) -> Option<&MemberCopy> {
    let version = |copy: &MemberCopy| copy.view().map(|view| view.version());
    copies.iter().filter(|it| it.fits_seal == Some(true)).find(|copy| {
        copies.iter().all(|other| {
            other.checksum == copy.checksum
                || other.head.value == copy.head.value && other.fits_seal != Some(true)
                || version(other).zip(version(copy)).is_some_and(|(theirs, ours)| theirs < ours)
        })
    })
}

async fn repair(
    client: &mut EtcdClient,
    layout: &Layout,
    copy: &MemberCopy,
    sound: &MemberCopy,
) -> Result<(), Status> {
    tracing::warn!(
        member = format!("{:x}", copy.member),
        "a member of etcd differs from a sound one; repairing it"
    );
    let seal = Seal::of(&sound.stored);
    let mut write = async |head: &KeyValue, operation: Option<Operation>| {
        let conditions = vec![Unchanged::since(&layout.head, head)];
        let operations =
            operation.into_iter().chain([Operation::put(layout.seal.clone(), seal.text().into())]).collect();
        client.transact(Transaction { conditions, operations }).await
    };
    if copy.head.value != sound.head.value {
        write(&copy.head, Some(Operation::put(layout.head.clone(), sound.head.value.clone()))).await?;
    }
    // One at a time, since etcd limits the size of a transaction.
    for (name, value) in seal.missing_from(&copy.stored) {
        write(&sound.head, Some(Operation::put(layout.record(&name), value))).await?;
    }
    for (key, _) in copy.keys.iter().zip(&copy.stored).filter(|(_, (name, _))| !seal.has(name)) {
        write(&sound.head, Some(Operation::delete(key))).await?;
    }
    let revision = write(&sound.head, None).await?.header.revision;
    // A learner would take an old revision with a damaged key for a record of its own.
    client.compact(revision).await;
    Ok(())
}
