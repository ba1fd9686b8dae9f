//! What is known of each sender, and how that turns its packets into pieces.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::net::SocketAddr;
use std::time::Duration;

use foldhash::fast::RandomState;
use serde::{Deserialize, Serialize};

use super::descriptor::{Description, Fault, Item, has_trace};
use super::naming::Naming;
use super::packet::{DESCRIPTOR, Packet, STREAM_CONTROL};
use super::verdicts::Verdicts;
use super::{Arrival, DecoderOptions, FIRST_ANTENNA, Layout, Piece, Refusal, Verdict};

const MAX_SENDERS: usize = 1 << 14;
/// When the table is full, a sender that has been silent for this long is forgotten, unless it would then be misread.
const MAX_IDLE: Duration = Duration::from_secs(1);
/// Within this time, a heap that another gateway has heard in part is taken for the one of that number that came here.
/// It counts until the verdict was made, or until it came, in case the two clocks differ.
const MAX_HEARSAY_DELAY: Duration = Duration::from_secs(1);

/// A digest of a sender's address and port, and of the layout that its descriptors fit. Runs store it, so the way in
/// which it is made must not change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SocketCode([u8; 6]);

pub(super) struct Senders {
    options: DecoderOptions,
    table: HashMap<SocketAddr, Sender, RandomState>,
    /// The sockets whose descriptors other decoders have found to fit, newest first.
    recorded: Vec<SocketCode>,
    swept_at: Duration,
    pub verdicts: Verdicts,
}

pub(super) struct Sender {
    code: SocketCode,
    /// Whether it is among [`Senders::recorded`].
    is_recorded: bool,
    description: Description,
    unread: Option<Unread>,
    /// The number of the last whole heap that described its samples, and when that came.
    last_described: Option<(u64, Duration)>,
    /// Whether the last packet that pointed to samples was a whole heap.
    has_short_heaps: bool,
    /// The stated sizes of its last heap of samples without descriptors, and of its last with descriptors.
    samples_heap_bytes: Option<usize>,
    descriptors_heap_bytes: Option<usize>,
    naming: Naming,
    first_heard_at: Duration,
    heard_at: Duration,
    /// Whether its last samples that were taken had been described.
    was_checked: bool,
    /// Whether a packet other than the first of its heap has been stamped, and none has been unstamped since.
    repeats_pointers: bool,
}

/// Descriptors that have arrived only in part. They may have changed the layout.
#[derive(Clone, Copy)]
struct Unread {
    heap_number: u64,
    /// Whether an earlier heap is unread too.
    has_earlier: bool,
    /// Whether the sender has been refused for it.
    is_judged: bool,
}

impl SocketCode {
    fn new(address: SocketAddr, layout: &Layout) -> SocketCode {
        let text = format!("{} {} {layout}", address.ip().to_canonical(), address.port());
        SocketCode(*blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("a hash is longer"))
    }
}

impl Sender {
    fn new(code: SocketCode, is_recorded: bool, time: Duration) -> Sender {
        Sender {
            code,
            is_recorded,
            description: Description::default(),
            unread: None,
            last_described: None,
            has_short_heaps: false,
            samples_heap_bytes: None,
            descriptors_heap_bytes: None,
            naming: Naming::default(),
            first_heard_at: time,
            heard_at: time,
            was_checked: false,
            repeats_pointers: false,
        }
    }

    fn note_unread(&mut self, heap_number: u64) {
        if self.unread.is_none_or(|it| it.heap_number != heap_number) {
            self.unread = Some(Unread { heap_number, has_earlier: self.unread.is_some(), is_judged: false });
        }
    }

    fn note_read(&mut self, heap_number: u64) {
        self.unread.take_if(|it| it.heap_number == heap_number && !it.has_earlier);
    }

    /// Whether a packet with no pointers is of a heap that has just the room for its samples, and so none for descriptors.
    fn is_of_samples(&self, packet: &Packet) -> bool {
        packet.heap_bytes.is_some()
            && packet.heap_bytes == self.samples_heap_bytes
            && packet.heap_bytes != self.descriptors_heap_bytes
            && !has_trace(packet)
    }

    /// Whether its own descriptors rule its samples out.
    fn is_faulty(&self) -> bool {
        self.unread.is_some() || self.description.check().is_err()
    }

    /// Whether packets that are about to arrive may show that it sends for more antennas than it has named.
    pub fn should_hold(&mut self, packet: &Packet, layout: &Layout) -> bool {
        !layout.covers_array && layout.items.is_none() && self.naming.preview(packet, layout)
    }
}

impl Senders {
    pub fn new(options: DecoderOptions, epoch: Duration) -> Senders {
        let verdicts = Verdicts::new(epoch);
        Senders {
            options,
            table: HashMap::default(),
            recorded: Vec::new(),
            swept_at: Duration::ZERO,
            verdicts,
        }
    }

    /// Notes that a sender was heard. It is `None` if the table has no room for it.
    pub fn hear(&mut self, Arrival { sender, time }: Arrival) -> Option<&mut Sender> {
        if self.table.len() >= MAX_SENDERS && time >= self.swept_at + MAX_IDLE {
            self.swept_at = time;
            self.table.retain(|_, it| time < it.heard_at + MAX_IDLE || it.is_faulty());
        }
        (self.table.len() < MAX_SENDERS || self.table.contains_key(&sender)).then(|| {
            let new = || {
                let code = SocketCode::new(sender, &self.options.layout);
                Sender::new(code, self.recorded.contains(&code), time)
            };
            let sender = self.table.entry(sender).or_insert_with(new);
            sender.heard_at = time;
            sender
        })
    }

    /// Takes in the descriptors of a heap, or of its start. Returns whether all of them have been read.
    pub fn describe(&mut self, arrival: Arrival, heap: &Packet) -> bool {
        let Some(sender) = self.table.get_mut(&arrival.sender) else { return true };
        let is_whole = sender.description.update(arrival.time, heap, &self.options.layout);
        sender.descriptors_heap_bytes = heap.heap_bytes;
        if !is_whole {
            sender.note_unread(heap.heap_number);
        } else if sender.description.heard_at(Item::Samples) == Some(arrival.time) {
            (sender.unread, sender.last_described) = (None, Some((heap.heap_number, arrival.time)));
        } else {
            sender.note_read(heap.heap_number);
        }
        self.verdicts.review(arrival, &sender.description, sender.unread.is_none());
        if heap.is_whole() && !heap.has(FIRST_ANTENNA) {
            sender.naming.inherit(heap);
        }
        is_whole
    }

    /// Takes in what has come of a heap that shows neither samples nor descriptors. Returns whether it is known to have no
    /// descriptors, or `None` if that is not in question.
    ///
    /// A heap's start has its pointers. If that is lost, and the sender's samples never come without theirs, it may have
    /// described them anew, unless the newest `packet` shows the heap to be one of samples.
    pub fn hear_fragment(&mut self, arrival: Arrival, heap: &Packet, packet: &Packet) -> Option<bool> {
        let sender = self.table.get_mut(&arrival.sender).filter(|it| it.description.describes_samples())?;
        if heap.payload.is_empty() && heap.pointers().all(|it| it.id <= STREAM_CONTROL) {
            ((sender.has_short_heaps || sender.repeats_pointers) && !sender.is_of_samples(packet))
                .then(|| sender.note_unread(heap.heap_number))?;
            return Some(false);
        }
        sender.unread.filter(|it| it.heap_number == heap.heap_number)?;
        sender.note_read(heap.heap_number);
        self.verdicts.review(arrival, &sender.description, sender.unread.is_none());
        Some(true)
    }

    /// Takes another gateway's verdict. If that has missed a part of descriptors that fit here, this one overrules it.
    pub fn learn(&mut self, now: Duration, verdict: &Verdict) {
        let address = verdict.sender();
        if self.verdicts.is_refused_later(verdict)
            && let Some(sender) = self.table.get_mut(&address)
        {
            // The change that this gateway has heard of had been announced before, so its earlier samples are in doubt.
            sender.was_checked = false;
        }
        self.verdicts.learn(now, verdict);
        let described =
            self.table.get(&address).filter(|it| !it.is_faulty()).and_then(|it| it.last_described);
        if let Some((heap_number, time)) = described
            && now.saturating_sub(time).min(self.verdicts.time_between(verdict, time)) < MAX_HEARSAY_DELAY
            && self.verdicts.fault(address) == Some(&Fault::unread(heap_number))
        {
            self.verdicts.set_fault(Arrival { sender: address, time: now }, None);
        }
    }

    /// Forgets the faulty descriptors of senders whose sound ones only another gateway has heard.
    pub fn end_refusals(&mut self, decoded_until: Duration) {
        for address in self.verdicts.end_refusals(decoded_until) {
            let Some(sender) = self.table.get_mut(&address) else { continue };
            sender.unread.take_if(|it| it.is_judged);
            if sender.description.check().is_err() {
                sender.description = Description::default();
            }
        }
    }

    /// Those that this decoder has heard come first, and no refused one is among them.
    pub fn fitting_sockets(&self) -> Vec<SocketCode> {
        let fits = |it: &&Sender| it.description.describes_samples() && it.description.check().is_ok();
        let mut heard =
            Vec::from_iter(self.table.values().filter(fits).map(|it| (Reverse(it.first_heard_at), it.code)));
        heard.sort_unstable();
        let refused = self.verdicts.refused().map(|it| SocketCode::new(it, &self.options.layout));
        let mut passed = BTreeSet::from_iter(refused);
        let codes = heard.into_iter().map(|it| it.1).chain(self.recorded.iter().copied());
        codes.filter(|&it| passed.insert(it)).collect()
    }

    pub fn set_recorded(&mut self, codes: &[SocketCode]) {
        if self.recorded != codes {
            self.recorded = codes.into();
            let codes = BTreeSet::from_iter(codes);
            self.table.values_mut().for_each(|it| it.is_recorded = codes.contains(&it.code));
        }
    }

    /// Whether a sender is refused now, and may have had the same fault when its samples of `antenna` were taken.
    pub fn may_have_misread(&self, address: SocketAddr, antenna: u64) -> bool {
        self.table.get(&address).is_some_and(|sender| {
            let has_heard_change = sender.was_checked && sender.is_faulty();
            !has_heard_change && self.known_fault(address, Some(antenna), sender.was_checked).is_some()
        })
    }

    /// An undescribed sender is taken for a refused one of the same host and antenna that only others have heard.
    fn known_fault(&self, address: SocketAddr, antenna: Option<u64>, is_described: bool) -> Option<&Fault> {
        self.verdicts.fault(address).or_else(|| {
            let mut siblings = self.verdicts.siblings(address, antenna.filter(|_| !is_described)?);
            siblings.find(|(sibling, _)| !self.table.contains_key(sibling)).map(|(_, fault)| fault)
        })
    }

    pub fn own_fault(&self, address: SocketAddr) -> Option<&Fault> {
        self.table.get(&address)?.description.faults().next()
    }

    pub fn repeats_pointers(&self, address: SocketAddr) -> bool {
        self.table.get(&address).is_some_and(|it| it.repeats_pointers)
    }

    /// The samples of a packet, which may be none. It is `None` if the packet does not point to samples.
    pub fn piece<'a>(&mut self, arrival: Arrival, packet: &Packet<'a>) -> Result<Option<Piece<'a>>, Refusal> {
        let DecoderOptions { is_layout_stated, inherits_names, .. } = self.options;
        let layout = &self.options.layout;
        let (&Layout { ref sample, covers_array, .. }, is_plain) = (layout, layout.items.is_none());
        let (timestamp_item, antenna_item) = (layout.timestamp_item(), layout.antenna_item());
        let sample_bytes = sample.bytes();
        let sender = self.table.get_mut(&arrival.sender).ok_or(Refusal::TooManySenders)?;
        if let Some(unread) = sender.unread.as_mut().filter(|it| !it.is_judged) {
            // Its packets can wait for the rest no longer.
            unread.is_judged = true;
            if self.verdicts.fault(arrival.sender).is_none_or(Fault::is_unread) {
                self.verdicts.set_fault(arrival, Some(Fault::unread(unread.heap_number)));
            }
        }
        let extent = packet.samples_extent(layout);
        let description = &sender.description;

        let antenna = description.number(packet, Item::Antenna, antenna_item).map(|named| match named {
            Some(named) => {
                sender.naming.name(packet.heap_number, named.value, description.describes_samples());
                Some(named.value)
            }
            None if covers_array => Some(0),
            None if inherits_names && is_plain && packet.may_be_whole() && !packet.has(antenna_item) => {
                sender.naming.inherit(packet)
            }
            None => None,
        });
        if packet.offset > 0 {
            sender.repeats_pointers = extent.is_some()
                && packet.immediate(timestamp_item).is_some()
                && matches!(antenna, Ok(Some(_)));
        }
        let Some((start, end)) = extent else { return Ok(None) };
        sender.has_short_heaps = packet.is_whole();
        if sender.samples_heap_bytes != packet.heap_bytes && !packet.has(DESCRIPTOR) {
            sender.samples_heap_bytes = packet.heap_bytes;
        }

        let (named, is_described) = (
            antenna.as_ref().ok().copied().flatten().and_then(|it| layout.antenna(it).ok()),
            description.describes_samples(),
        );
        let checked = description.check().map_err(Refusal::Misdescribed);
        let checked =
            checked.and_then(|it| if sender.unread.is_some() { Err(Refusal::Undescribed) } else { Ok(it) });
        let described_bytes = checked.inspect_err(|_| {
            named.into_iter().for_each(|antenna| self.verdicts.add_antenna(arrival.sender, antenna));
        })?;
        let timestamp = description.number(packet, Item::Timestamp, timestamp_item);
        let corner = layout.corner(packet, description);
        // Another gateway's verdict may refuse it.
        let sender = if self.verdicts.is_empty() {
            sender
        } else if let Some(fault) = self.known_fault(arrival.sender, named, is_described) {
            return Err(Refusal::KnownMisdescribed(fault.clone()));
        } else {
            named.into_iter().for_each(|antenna| self.verdicts.remove_antenna(arrival.sender, antenna));
            self.table.get_mut(&arrival.sender).ok_or(Refusal::TooManySenders)?
        };
        let is_layout_known = is_described || is_layout_stated || sender.is_recorded;
        if is_layout_known && !is_described && self.verdicts.may_have_forgotten() {
            return Err(Refusal::TooManyRefusals);
        }
        sender.was_checked = is_described;
        let lacking = |item| match item {
            _ if packet.has(item) => Refusal::Unstamped,
            _ if !is_plain => Refusal::Unplaced(item),
            FIRST_ANTENNA => Refusal::Unnamed,
            _ => Refusal::Unstamped,
        };
        let timestamp = timestamp?.ok_or_else(|| lacking(timestamp_item))?;
        let (antenna, mut corner) =
            (layout.antenna(antenna?.ok_or_else(|| lacking(antenna_item))?)?, corner?);
        corner[0] = antenna;
        let known_bytes = end.unwrap_or(packet.end()).saturating_sub(start);
        let heap_bytes = end.map(|_| known_bytes).or(described_bytes.map(|it| it.max(known_bytes)));
        let samples = (known_bytes / sample_bytes) as u64;
        let is_continuous = sender.naming.is_continuous(packet.heap_number, timestamp, samples);
        if !(is_continuous || covers_array || packet.has(antenna_item)) {
            return Err(Refusal::Unnamed);
        }
        if let Some((found, described)) = heap_bytes.zip(described_bytes).filter(|(found, it)| found != it) {
            return Err(Refusal::Misfit(format!(
                "its samples take {found} bytes, and are described as {described}"
            )));
        }
        let heap_bytes = layout.heap_bytes(heap_bytes)?;
        let within = |address: usize| address.clamp(packet.offset, packet.end()) - packet.offset;
        let bytes =
            &packet.payload[within(start)..within(start.saturating_add(heap_bytes.unwrap_or(usize::MAX)))];
        let offset = packet.offset.saturating_sub(start).min(heap_bytes.unwrap_or(usize::MAX));
        Ok(Some(Piece { arrival, timestamp, corner, heap_bytes, offset, bytes, is_layout_known }))
    }
}
