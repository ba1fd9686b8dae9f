//! From datagrams to pieces of samples that each say where they belong.
//!
//! A datagram passes three steps. Its descriptors are read at once. It is then held for a moment if the rest of its
//! heap has more of them, or if it is its sender's first to name no antenna. Last, it is decoded by its own item pointers, or refused.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use super::joiner::{Heap, Joiner};
use super::packet::{DESCRIPTOR, Number, Packet, STOP, STREAM_CONTROL};
use super::senders::{Senders, SocketCode};
use super::{Arrival, Corner, Datagram, Layout, Refusal, Verdict, footprint};

/// The longest that a packet is held for those that were sent together with it.
const MAX_GRACE: Duration = Duration::from_millis(100);
/// How many packets of [`Decoder::context`] are kept.
const MAX_CONTEXT: usize = 256;
/// How many items a refusal lists.
const MAX_LISTED_ITEMS: usize = 8;

#[derive(Clone, Debug)]
pub struct DecoderOptions {
    pub layout: Layout,
    /// How long a packet may trail the others.
    pub wait: Duration,
    /// The memory for packets that are held or joined.
    pub buffer_bytes: usize,
    /// Whether samples are joined by heap number. crates/cli/src/commands/gateway.rs has the risk.
    pub joins_heaps: bool,
    /// Whether a heap that names no antenna may have that of its sender's earlier ones. The same file has the risk.
    pub inherits_names: bool,
    /// Whether the operator has stated the layout. If not, only a sender's own descriptors show that it has it.
    pub is_layout_stated: bool,
}

/// The samples of one packet, in the [`Layout`].
#[derive(Clone, Copy, Debug)]
pub struct Piece<'a> {
    pub arrival: Arrival,
    /// The timestamp of the first sample of its heap.
    pub timestamp: Number,
    pub corner: Corner,
    /// The size of all the samples of its heap, if the sender has said.
    pub heap_bytes: Option<usize>,
    /// Where `bytes` begin among those.
    pub offset: usize,
    pub bytes: &'a [u8],
    /// Whether the sender is known to have the layout. If not, the samples must not go into a stream.
    pub is_layout_known: bool,
}

/// Takes what a [`Decoder`] finds.
pub trait Handler {
    /// After an error, the piece's packets go to [`Handler::refuse`].
    fn piece(&mut self, piece: Piece) -> Result<(), Refusal>;
    /// A sender has said that its stream stops.
    fn stop(&mut self, arrival: Arrival);
    fn refuse(&mut self, arrival: Arrival, datagram: &[u8], refusal: &Refusal);
    /// An earlier packet that is needed to make sense of the next refused one.
    fn context(&mut self, arrival: Arrival, datagram: &[u8]);
}

/// Decodes the datagrams of one socket. All samples in them reach the [`Handler`], as a piece or in a refusal.
pub struct Decoder {
    options: DecoderOptions,
    senders: Senders,
    /// The heaps of several packets that have descriptors, or are not known to have samples.
    metadata: Joiner,
    /// All heaps of several packets, if they are to be joined.
    samples: Joiner,
    held: Held,
    /// The last packets with descriptors, or with the only timestamp of a heap. Refused packets are useless without.
    context: VecDeque<Datagram>,
}

/// The packets that wait for the next ones of their senders.
#[derive(Default)]
struct Held {
    by_sender: HashMap<SocketAddr, Vec<Datagram>>,
    /// The first packet of each of those senders, oldest first.
    firsts: VecDeque<Arrival>,
    bytes: usize,
}

impl DecoderOptions {
    fn grace(&self) -> Duration {
        MAX_GRACE.min(self.wait / 2)
    }

    /// The two joiners and the held packets each get this much.
    fn share_bytes(&self) -> usize {
        self.buffer_bytes / 3
    }
}

impl Held {
    fn push(&mut self, arrival: Arrival, datagram: &[u8]) {
        let datagrams = self.by_sender.entry(arrival.sender).or_default();
        self.firsts.extend(datagrams.is_empty().then_some(arrival));
        datagrams.push((arrival, datagram.to_vec()));
        self.bytes += footprint(datagram);
    }

    fn take(&mut self, sender: SocketAddr) -> Vec<Datagram> {
        let datagrams = self.by_sender.remove(&sender).unwrap_or_default();
        self.firsts.retain(|it| it.sender != sender);
        self.bytes -= datagrams.iter().map(|(_, it)| footprint(it)).sum::<usize>();
        datagrams
    }
}

impl Decoder {
    pub fn new(options: DecoderOptions) -> Decoder {
        Decoder::with_epoch(options, Duration::ZERO)
    }

    /// A decoder that exchanges verdicts with others. `epoch` is the Unix time from which its arrivals count.
    pub fn with_epoch(options: DecoderOptions, epoch: Duration) -> Decoder {
        let joiner = || Joiner::new(options.wait.max(MAX_GRACE), options.share_bytes());
        Decoder {
            senders: Senders::new(options.clone(), epoch),
            metadata: joiner(),
            samples: joiner(),
            held: Held::default(),
            context: VecDeque::new(),
            options,
        }
    }

    pub fn handle_datagram(&mut self, arrival: Arrival, datagram: &[u8], handler: &mut impl Handler) {
        let Some(packet) = Packet::parse(datagram) else {
            return handler.refuse(arrival, datagram, &Refusal::Malformed);
        };
        let sender = self.senders.hear(arrival).filter(|_| self.options.inherits_names);
        let should_hold = sender.is_some_and(|it| it.should_hold(&packet, &self.options.layout));
        let must_wait = match self.read_descriptors(arrival, &packet, datagram) {
            Some(true) => {
                self.release(arrival.sender, handler);
                false
            }
            Some(false) => true,
            None => should_hold || self.held.by_sender.contains_key(&arrival.sender),
        };
        if must_wait {
            self.held.push(arrival, datagram);
        } else {
            self.join_or_decode(arrival, &packet, datagram, handler);
        }
    }

    /// Lets go of what has been held for long enough, or takes too much memory. Call it after each batch of datagrams,
    /// and with `Duration::MAX` at the end. Returns the time before which no datagram is held.
    pub fn handle_time(&mut self, now: Duration, handler: &mut impl Handler) -> Duration {
        while let Some(&first) = self.held.firsts.front()
            && (now >= first.time + self.options.grace() || self.held.bytes > self.options.share_bytes())
        {
            self.release(first.sender, handler);
        }
        while self.metadata.pop_expired(now).is_some() {}
        while let Some(heap) = self.samples.pop_expired(now) {
            self.abandon(&heap, handler);
        }
        let decoded_until = self.held.firsts.front().map_or(now, |it| it.time.min(now));
        self.senders.end_refusals(decoded_until);
        decoded_until
    }

    /// What other decoders of the same layout and senders must know, in case they have missed some descriptors.
    pub fn verdicts(&self) -> Vec<Verdict> {
        self.senders.verdicts.list()
    }

    /// Takes the verdicts of another decoder, which came at `now`.
    pub fn handle_verdicts(&mut self, now: Duration, verdicts: &[Verdict]) {
        verdicts.iter().for_each(|verdict| self.senders.learn(now, verdict));
    }

    /// Whether a sender has been refused since the last call, so that its earlier pieces may be in doubt.
    pub fn take_has_refused(&mut self) -> bool {
        std::mem::take(&mut self.senders.verdicts.has_refused)
    }

    /// Whether the last pieces that a sender gave for an antenna have turned out to be in doubt.
    pub fn may_have_misread(&self, sender: SocketAddr, antenna: u64) -> bool {
        self.senders.may_have_misread(sender, antenna)
    }

    /// Codes for the sockets whose own descriptors fit the layout, newest first.
    pub fn fitting_sockets(&self) -> Vec<SocketCode> {
        self.senders.fitting_sockets()
    }

    /// Takes the sockets whose descriptors another decoder has found to fit. They replace those of the last call.
    pub fn handle_fitting_sockets(&mut self, codes: &[SocketCode]) {
        self.senders.set_recorded(codes);
    }

    /// Whether all the descriptors of the packet's heap have now been read. It is `None` if none are known of.
    fn read_descriptors(&mut self, arrival: Arrival, packet: &Packet, datagram: &[u8]) -> Option<bool> {
        let mut heap = *packet;
        if !packet.is_whole()
            && (packet.has(DESCRIPTOR) || packet.samples_extent(&self.options.layout).is_none())
        {
            self.metadata.remove_contradicted(arrival, packet, datagram);
            heap = self.metadata.add(arrival, packet, datagram)?.joined();
            if !heap.has(DESCRIPTOR) {
                return self.senders.hear_fragment(arrival, &heap, packet);
            }
        }
        heap.has(DESCRIPTOR).then(|| self.senders.describe(arrival, &heap))
    }

    fn release(&mut self, sender: SocketAddr, handler: &mut impl Handler) {
        for (arrival, datagram) in self.held.take(sender) {
            let packet = Packet::parse(&datagram).expect("it has been parsed before");
            self.join_or_decode(arrival, &packet, &datagram, handler);
        }
    }

    fn join_or_decode(
        &mut self,
        arrival: Arrival,
        packet: &Packet,
        datagram: &[u8],
        handler: &mut impl Handler,
    ) {
        if !self.options.joins_heaps || packet.is_whole() {
            return self.decode(arrival, packet, &[(arrival, datagram)], handler);
        }
        if let Some(older) = self.samples.remove_contradicted(arrival, packet, datagram) {
            self.abandon(&older, handler);
        }
        let heap = self.samples.add(arrival, packet, datagram);
        let is_unsized = heap.is_some_and(|it| it.joined().heap_bytes.is_none());
        if let Some(heap) = heap.filter(|it| it.joined().is_whole()).cloned() {
            self.decode(arrival, &heap.joined(), &Vec::from_iter(heap.datagrams()), handler);
        } else if is_unsized && (packet.offset == 0 || packet.has(self.options.layout.timestamp_item())) {
            // No packet may ever state the size, so one that can be placed by itself does not wait for the others.
            self.samples.note_decoded(arrival, packet);
            self.decode(arrival, packet, &[(arrival, datagram)], handler);
        }
    }

    /// Decodes each packet of a heap by itself, unless the heap was decoded whole.
    fn abandon(&mut self, heap: &Heap, handler: &mut impl Handler) {
        for (arrival, datagram) in heap.undecoded().filter(|_| !heap.joined().is_whole()) {
            let packet = Packet::parse(datagram).expect("it has been parsed before");
            self.decode(arrival, &packet, &[(arrival, datagram)], handler);
        }
    }

    /// Decodes a packet, which was made of these `datagrams`.
    fn decode(
        &mut self,
        arrival: Arrival,
        packet: &Packet,
        datagrams: &[(Arrival, &[u8])],
        handler: &mut impl Handler,
    ) {
        let outcome = self.senders.piece(arrival, packet).and_then(|piece| match piece {
            Some(piece) => handler.piece(piece),
            // So a socket that only describes is named too, if what it says contradicts the layout.
            None if packet.has(DESCRIPTOR)
                && let Some(fault) = self.senders.own_fault(arrival.sender) =>
            {
                Err(fault.clone().into())
            }
            None => self.expect_no_samples(arrival.sender, packet),
        });
        if let Err(refusal) = outcome {
            self.context.retain(|(it, datagram)| {
                let is_theirs = it.sender == arrival.sender;
                is_theirs.then(|| handler.context(*it, datagram)).is_none()
            });
            datagrams.iter().for_each(|&(arrival, datagram)| handler.refuse(arrival, datagram, &refusal));
        } else if packet.has(DESCRIPTOR)
            || (!packet.is_whole() && !self.senders.repeats_pointers(arrival.sender))
        {
            self.context.extend(datagrams.iter().map(|&(arrival, datagram)| (arrival, datagram.to_vec())));
            self.context.drain(..self.context.len().saturating_sub(MAX_CONTEXT));
        }
        if packet.number(STREAM_CONTROL, None).is_some_and(|it| it.value == STOP) {
            handler.stop(arrival);
        }
    }

    /// Refuses a packet that points to no samples, unless its heap is known to hold nothing that could be samples.
    fn expect_no_samples(&self, sender: SocketAddr, packet: &Packet) -> Result<(), Refusal> {
        let joined = (!packet.is_whole()).then(|| self.metadata.get(sender, packet.heap_number));
        let heap = joined.flatten().unwrap_or(*packet);
        let has_start =
            heap.is_whole() || (heap.offset == 0 && (packet.offset == 0 || !heap.payload.is_empty()));
        let items = || heap.pointers().map(|it| it.id).filter(|&id| id > STREAM_CONTROL);
        let is_explained =
            heap.has(DESCRIPTOR) || heap.has(STREAM_CONTROL) || heap.end() <= 2 * size_of::<u64>();
        if !has_start || heap.samples_extent(&self.options.layout).is_some() {
            Err(Refusal::Unstamped)
        } else if is_explained && items().all(|id| self.options.layout.places_by(id)) {
            Ok(())
        } else {
            let found = items().take(MAX_LISTED_ITEMS).collect();
            Err(match &self.options.layout.items {
                Some(items) => Refusal::OtherLayout(items.samples, found),
                None => Refusal::UnknownItems(found),
            })
        }
    }
}
