//! The journal: which label lies where.
//!
//! A journal is a row of *leaves*. The first is its head, the next few list every record that was alive when it
//! was begun, and each group of writes then adds one or more. Two journals take turns in the same extents, so
//! that the old one stays whole until the new one is synced:
//!
//! ```text
//! page   0       1       2       3       4       5       6
//!        head A  copy    head B  copy    leaf A  copy    leaf B  ...
//! ```
//!
//! Every leaf is written twice, because a flipped bit would otherwise cost all the records that it lists.
//! Every leaf also repeats the memo, because a power cut can leave any of a group's leaves without the others.

use retune_buffer::{Buffer, PAGE};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::disk::{Disk, Writes};
use crate::payload::Place;
use crate::retry::Retry;
use crate::seal::{OVERHEAD, seal, unseal};
use crate::space::{Extent, pages, window};
use crate::{Error, Label, MAX_MEMO, Result};

/// The pages that one more leaf in each journal takes.
pub const PAGES_PER_LEAF: u64 = 4;
/// Where the journals of every store begin.
pub const FIRST_EXTENT: Extent = 0..16 * PAGES_PER_LEAF;
/// What is left of a page for entries, after the envelope, the other fields of a [`Leaf`] and the memo.
const ROOM: usize = PAGE - OVERHEAD - 40 - (MAX_MEMO + 2);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Head {
    /// One more than that of the journal before. Its lowest bit says whose turn it is.
    pub generation: u64,
    /// Random, so that no leaf of an earlier journal, or of a failed try at this one, passes for one of its own.
    pub nonce: u64,
    /// The index of the first leaf after the opening list of records.
    pub first_group: u64,
    pub extents: Vec<Extent>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Entry {
    Written(Label, Place),
    Freed(Label),
    Memo(Vec<u8>),
}

#[derive(Serialize, Deserialize)]
pub struct Leaf {
    nonce: u64,
    pub index: u64,
    /// The index of the first leaf of the same sync. All before it had been synced already.
    pub group: u64,
    pub entries: Vec<Entry>,
}

/// Deals entries to as few leaves as hold them.
pub fn deal(entries: impl IntoIterator<Item = Entry>) -> Vec<Vec<Entry>> {
    let (mut leaves, mut room) = (Vec::<Vec<Entry>>::new(), 0);
    for entry in entries {
        let size = postcard::experimental::serialized_size(&entry).expect("plain data");
        if size > room {
            leaves.push(Vec::new());
            room = ROOM;
        }
        room -= size;
        leaves.last_mut().expect("a leaf with room").push(entry);
    }
    leaves
}

/// A leaf or a head, twice over, and the pages for it.
pub struct Sealed(Vec<Extent>, Buffer);

impl Sealed {
    pub fn add_to<'a>(&'a self, writes: &mut Writes<'a>) {
        writes.lay(&self.0, [&self.1[..]]);
    }
}

impl Head {
    /// How many leaves fit, the head among them.
    pub fn capacity(&self) -> u64 {
        pages(&self.extents) / PAGES_PER_LEAF
    }

    /// A leaf that the disk put in a head's place has a good checksum, and may decode as a head.
    fn is_well_formed(&self) -> bool {
        self.extents.first().is_some_and(|first| first.start == 0 && first.end >= FIRST_EXTENT.end)
            && self.extents.iter().all(|extent| !extent.is_empty())
    }

    fn pages_of(&self, index: u64) -> Vec<Extent> {
        let first = index * PAGES_PER_LEAF + self.generation % 2 * 2;
        window(&self.extents, first..first + 2)
    }

    /// Fails if the journal lies in more extents than a page can list.
    pub fn seal_head(&self) -> Result<Sealed> {
        self.seal_at(0, self).ok_or(Error::OverAllowance)
    }

    /// One group of leaves, the first of which has the index `group`.
    pub fn seal_group(&self, group: u64, leaves: Vec<Vec<Entry>>, memo: Option<&[u8]>) -> Vec<Sealed> {
        let seal = |(index, mut entries): (u64, Vec<Entry>)| {
            entries.extend(memo.map(|memo| Entry::Memo(memo.to_vec())));
            self.seal_at(index, &Leaf { nonce: self.nonce, index, group, entries })
        };
        (group..).zip(leaves).map(|leaf| seal(leaf).expect("entries were dealt to fit")).collect()
    }

    fn seal_at(&self, index: u64, value: &impl Serialize) -> Option<Sealed> {
        let sealed = seal(&postcard::to_stdvec(value).expect("plain data"));
        let mut twice = Buffer::zeroed(2 * PAGE);
        for copy in twice.chunks_mut(PAGE) {
            copy.get_mut(..sealed.len())?.copy_from_slice(&sealed);
        }
        Some(Sealed(self.pages_of(index), twice))
    }

    /// Whether both copies of a leaf that has been synced can be read. The index 0 is that of the head.
    pub fn is_intact(&self, disk: &dyn Disk, index: u64) -> bool {
        self.pages_of(index).into_iter().flatten().all(|page| {
            let copy = page..page + 1;
            let copy = std::slice::from_ref(&copy);
            if index == 0 {
                return matches!(either_copy(disk, copy, |it: &Head| it.nonce == self.nonce), Ok(Some(_)));
            }
            matches!(
                either_copy(disk, copy, |it: &Leaf| (it.nonce, it.index) == (self.nonce, index)),
                Ok(Some(_))
            )
        })
    }

    /// The heads that can be read, the newest first. After torn tries, the two copies of one may differ.
    pub fn read_all(disk: &dyn Disk, retry: &mut Retry) -> Result<Vec<Head>> {
        let mut heads = Vec::<Head>::new();
        for turn in [0, 0, 1, 1] {
            let is_new = |head: &Head| {
                head.is_well_formed()
                    && head.generation % 2 == turn
                    && heads.iter().all(|seen| seen.nonce != head.nonce)
            };
            let head =
                retry.read_if_intact(|| either_copy(disk, &[2 * turn..2 * turn + 2], is_new))?.flatten();
            heads.extend(head);
        }
        heads.sort_by_key(|head| std::cmp::Reverse(head.generation));
        Ok(heads)
    }

    /// The leaves that can be read, in order. `None` if every one is spoilt, even those that should be blank.
    pub fn read_leaves(&self, disk: &dyn Disk, retry: &mut Retry) -> Result<Option<Vec<Leaf>>> {
        let mut leaves: Option<Vec<Leaf>> = None;
        for index in 1..self.capacity() {
            let fits = |leaf: &Leaf| leaf.nonce == self.nonce && leaf.index == index;
            if let Some(leaf) = retry.read_if_intact(|| either_copy(disk, &self.pages_of(index), fits))? {
                leaves.get_or_insert_default().extend(leaf);
            }
        }
        Ok(leaves)
    }
}

/// Returns the first copy that `fits`, or `None` if a copy is blank or soundly holds something else.
///
/// If no copy can be read it fails, and an I/O error takes precedence over a wrong checksum: to take either for an
/// absent leaf would forget records that a later try may find.
fn either_copy<T: DeserializeOwned>(
    disk: &dyn Disk,
    copies: &[Extent],
    fits: impl Fn(&T) -> bool,
) -> Result<Option<T>> {
    let (mut buffer, mut is_absent, mut failure) = (Buffer::new(PAGE), false, Error::Corrupt);
    for page in copies.iter().cloned().flatten() {
        match disk.read(page, &mut buffer).map(|()| unseal(&buffer)) {
            Ok(Ok(body)) => match postcard::take_from_bytes(body) {
                Ok((value, [])) if fits(&value) => return Ok(Some(value)),
                _ => is_absent = true,
            },
            Ok(Err(Error::Corrupt)) => is_absent |= buffer.iter().all(|&byte| byte == 0),
            Ok(Err(error)) => return Err(error),
            Err(error) => failure = Error::Io(error),
        }
    }
    if is_absent { Ok(None) } else { Err(failure) }
}
