//! The salvage file, which has what a gateway heard and did not store. It is a pcap file of SPEAD packets.
//!
//! A datagram that was refused is in it unchanged. Samples whose place is known are in it as [`Fragment`]s.
//! An [`Acquittal`] ends the doubt of some that came before it, and a [`Contradiction`] begins that of others.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use etherparse::{Ipv4Header, PacketBuilder, UdpHeader};
use pcap_file::pcap::{PcapHeader, PcapPacket, PcapWriteError, PcapWriter};

use super::packet::{ADDRESS_BITS, PADDING, Packet, whole_heap};
use super::{FIRST_ANTENNA, SAMPLES, TIMESTAMP};
use crate::error::{Error, on_file};
use crate::recording::unfit;

/// The immediates of a fragment, in the order of its fields.
const FRAGMENT_ITEMS: [u64; 7] = [TIMESTAMP, FIRST_ANTENNA, 0x7100, 0x7101, 0x7102, 0x7103, 0x7104];
/// Only a fragment of a reordered heap has these: its length in time, and its axes with one hexadecimal digit each.
const HEAP_SAMPLES: u64 = 0x7105;
const HEAP_ORDER: u64 = 0x7106;
/// Only a fragment with a [case](Fragment::case) has this, and only an acquittal the next.
const CASE: u64 = 0x7107;
const ACQUITTED_CASE: u64 = 0x7108;
/// Only a fragment that [may have a rival](Fragment::may_have_rival) has this.
const RIVALLED: u64 = 0x7109;
/// Only a fragment that [is undescribed](Fragment::is_undescribed) has this.
const UNDESCRIBED: u64 = 0x710f;
/// Only a contradiction has this.
const CONTRADICTED_STREAM: u64 = 0x710e;
/// From here on are the start and the end of each of [`Fragment::ranges`].
const RANGES: u64 = 0x7110;
/// Fragments are numbered from here, far from the heaps of senders, with which a reader would try to join them.
const FIRST_FRAGMENT: u64 = 1 << (ADDRESS_BITS - 1);

/// The longest datagram that IPv4, and so the file, can hold.
pub const MAX_DATAGRAM_BYTES: usize = 65_507;
/// The size of a file with no datagrams.
pub const HEADER_BYTES: u64 = 24;
/// What each datagram takes besides itself: the headers of pcap, Ethernet, IPv4 and UDP.
pub const RECORD_BYTES: u64 = 16 + 14 + 20 + 8;
/// A file is read in pieces of this size, which is more than any record.
const READ_BYTES: u64 = 4 << 20;

/// Consecutive bytes of the heaps of one part of the array, as a heap in one packet. Only the low 48 bits of each number are kept.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fragment<'a> {
    /// The timestamp of the sample in which `bytes` begin. In a reordered heap, the whole heap stands for that sample.
    pub timestamp: u64,
    pub first_antenna: u64,
    /// The position of that sample in the stream.
    pub position: u64,
    /// How many bytes of that sample come before `bytes`.
    pub skipped_bytes: u64,
    /// How many antennas each sample has.
    pub antennas: u64,
    /// Tells the run and input from all others. See [`stream_tag`].
    pub stream: u64,
    /// Whether the gateway had reason to think that the timestamp or the layout is wrong.
    pub is_doubted: bool,
    /// It is there if the doubt is only for want of a verdict. It differs for each heap and each start of a gateway.
    pub case: Option<u64>,
    /// Whether nothing showed that its sender has the plain layout, in which the gateway read it.
    pub is_undescribed: bool,
    /// Whether the stream may have other samples in its place, as real.
    pub may_have_rival: bool,
    /// Its part of the token's axes after the first. It has all of any later ones.
    pub ranges: Vec<Range<usize>>,
    /// As in [`Fitted::order`](crate::layout::Fitted::order).
    pub order: Option<(Vec<Option<usize>>, usize)>,
    pub bytes: &'a [u8],
}

impl<'a> Fragment<'a> {
    /// The most bytes of samples in a fragment. Its packet then fits a jumbo frame, as SPEAD's readers expect.
    pub const MAX_BYTES: usize = 8192;

    /// The packet of the file's fragment number `index`.
    pub fn encode(&self, index: u64) -> Vec<u8> {
        let Fragment { timestamp, first_antenna, position, skipped_bytes, antennas, stream, .. } = *self;
        let values =
            [timestamp, first_antenna, position, skipped_bytes, antennas, stream, self.is_doubted.into()];
        let mut immediates = Vec::from_iter(FRAGMENT_ITEMS.into_iter().zip(values));
        immediates.extend(self.case.map(|it| (CASE, it)));
        if let Some((axes, samples)) = &self.order {
            let digits = axes.iter().fold(0, |digits, axis| digits << 4 | axis.map_or(1, |it| it as u64 + 2));
            immediates.extend([(HEAP_SAMPLES, *samples as u64), (HEAP_ORDER, digits)]);
        }
        immediates.extend(self.may_have_rival.then_some((RIVALLED, 1)));
        immediates.extend(self.is_undescribed.then_some((UNDESCRIBED, 1)));
        immediates.extend((RANGES..).zip(self.ranges.iter().flat_map(|it| [it.start as u64, it.end as u64])));
        whole_heap(FIRST_FRAGMENT + index, &immediates, &[(SAMPLES, self.bytes)])
    }

    /// It is `None` for any other datagram. Of the positions with the bits that were kept, it takes that nearest to `near`.
    pub fn decode(datagram: &'a [u8], near: u64) -> Option<Fragment<'a>> {
        let packet = Packet::parse(datagram).filter(Packet::is_whole)?;
        let [timestamp, first_antenna, position, skipped_bytes, antennas, stream, is_doubted] =
            FRAGMENT_ITEMS.map(|id| packet.immediate(id));
        let lost_bits = u64::BITS - ADDRESS_BITS;
        let ahead = (position?.wrapping_sub(near) << lost_bits).cast_signed() >> lost_bits;
        let size = |id| packet.immediate(id).map(|it| it as usize);
        let axes = size(HEAP_ORDER).map(|digits| {
            let digits = (0..ADDRESS_BITS / 4).rev().map(|at| (digits >> (4 * at)) % 16);
            digits.filter(|&it| it > 0).map(|it| it.checked_sub(2)).collect()
        });
        Some(Fragment {
            ranges: (RANGES..).step_by(2).map_while(|id| Some(size(id)?..size(id + 1)?)).collect(),
            order: axes.zip(size(HEAP_SAMPLES)),
            case: packet.immediate(CASE),
            timestamp: timestamp?,
            first_antenna: first_antenna?,
            position: near.wrapping_add_signed(ahead),
            skipped_bytes: skipped_bytes?,
            antennas: antennas?,
            stream: stream?,
            is_doubted: is_doubted? != 0,
            is_undescribed: packet.has(UNDESCRIBED),
            may_have_rival: packet.has(RIVALLED),
            bytes: packet.values(SAMPLES).next()??,
        })
    }
}

/// Says that the timestamps of the fragments of one [case](Fragment::case) are believed after all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Acquittal {
    pub case: u64,
}

impl Acquittal {
    /// It is numbered as a fragment is.
    pub fn encode(self, index: u64) -> Vec<u8> {
        whole_heap(FIRST_FRAGMENT + index, &[], &[(ACQUITTED_CASE, &self.case.to_be_bytes())])
    }

    /// It is `None` for any other datagram.
    pub fn decode(datagram: &[u8]) -> Option<Acquittal> {
        let packet = Packet::parse(datagram).filter(Packet::is_whole)?;
        let case = packet.values(ACQUITTED_CASE).next()??;
        Some(Acquittal { case: u64::from_be_bytes(case.try_into().ok()?) })
    }
}

/// Says that the descriptors of this datagram's sender contradict the layout, so its undescribed fragments are in doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Contradiction {
    /// As in [`Fragment::stream`].
    pub stream: u64,
}

impl Contradiction {
    /// It is numbered as a fragment is.
    pub fn encode(self, index: u64) -> Vec<u8> {
        // Some receivers ignore a heap with no payload.
        whole_heap(FIRST_FRAGMENT + index, &[(CONTRADICTED_STREAM, self.stream)], &[(PADDING, &[0])])
    }

    /// It is `None` for any other datagram.
    pub fn decode(datagram: &[u8]) -> Option<Contradiction> {
        Some(Contradiction { stream: Packet::parse(datagram)?.immediate(CONTRADICTED_STREAM)? })
    }
}

/// The value of [`Fragment::stream`] for an input of a run.
pub fn stream_tag(run: u64, input: usize) -> u64 {
    let hash = blake3::hash([run, input as u64].map(u64::to_le_bytes).as_flattened());
    super::packet::big_endian(&hash.as_bytes()[..ADDRESS_BITS as usize / 8])
}

/// Writes datagrams as pcap records.
pub struct Writer<W: Write> {
    pcap: PcapWriter<W>,
    destination: SocketAddr,
    frame: Vec<u8>,
}

impl<W: Write> Writer<W> {
    pub fn new(out: W, destination: SocketAddr) -> io::Result<Writer<W>> {
        let header = PcapHeader { snaplen: 1 << 18, ..PcapHeader::default() };
        Ok(Writer {
            pcap: PcapWriter::with_header(out, header).map_err(cause)?,
            destination,
            frame: Vec::new(),
        })
    }

    /// `time` is Unix time. Only IPv4 headers are written, since spead2 reads no others.
    pub fn write(&mut self, time: Duration, sender: SocketAddr, datagram: &[u8]) -> io::Result<()> {
        let octets = |address: SocketAddr| match address.ip() {
            IpAddr::V4(address) => address.octets(),
            IpAddr::V6(address) => (address.to_bits() as u32).to_be_bytes(),
        };
        self.frame.clear();
        PacketBuilder::ethernet2([0; 6], [0; 6])
            .ipv4(octets(sender), octets(self.destination), 1)
            .udp(sender.port(), self.destination.port())
            .write(&mut self.frame, datagram)
            .map_err(|error| io::Error::new(ErrorKind::InvalidInput, error))?;
        let record =
            PcapPacket::new(time, self.frame.len() as u32, &self.frame[..]).map_err(io::Error::other)?;
        self.pcap.write_packet(&record).map(drop).map_err(cause)
    }
}

fn cause(error: PcapWriteError) -> io::Error {
    match error {
        PcapWriteError::Io(error) | PcapWriteError::FieldWriteFailed(_, error) => error,
        error => io::Error::other(error),
    }
}

/// Hands `visit` each sound datagram of a file, with its sender, and returns how many damaged stretches it left out.
/// The last record may be cut short, as while it is written or after a kill. That is no damage.
///
/// A record is known by its checksums, and not by the lengths of those before it. So damage hides no later one.
pub fn read(path: &Path, mut visit: impl FnMut(SocketAddr, &[u8])) -> Result<u64, Error> {
    on_file(path, || {
        let (mut file, mut window) = (File::open(path)?, Vec::new());
        let mut read_more = |window: &mut Vec<u8>, bytes| {
            (&mut file).take(bytes).read_to_end(window).map(|read| read as u64 == bytes)
        };
        let mut has_more = read_more(&mut window, HEADER_BYTES)?;
        let mut is_salvage = !has_more || PcapHeader::from_slice(&window).is_ok();
        let (mut at, mut damaged, mut is_in_damage) = (window.len(), 0, false);
        loop {
            if has_more && window.len() - at < RECORD_BYTES as usize + MAX_DATAGRAM_BYTES {
                window.drain(..std::mem::take(&mut at));
                has_more = read_more(&mut window, READ_BYTES)?;
            }
            match Record::at_start_of(&window[at..]) {
                Record::Sound(sender, datagram) => {
                    visit(sender, datagram);
                    at += RECORD_BYTES as usize + datagram.len();
                    (is_salvage, is_in_damage) = (true, false);
                }
                Record::CutShort if !is_in_damage || at == window.len() => break,
                Record::CutShort | Record::Damaged => {
                    damaged += u64::from(!std::mem::replace(&mut is_in_damage, true));
                    at += 1;
                }
            }
        }
        if is_salvage { Ok(damaged) } else { unfit("this is not a gateway's salvage file") }
    })
}

enum Record<'a> {
    Sound(SocketAddr, &'a [u8]),
    CutShort,
    Damaged,
}

impl Record<'_> {
    fn at_start_of(bytes: &[u8]) -> Record<'_> {
        let Some(headers) = bytes.get(..RECORD_BYTES as usize) else { return Record::CutShort };
        let headers = &headers[headers.len() - Ipv4Header::MIN_LEN - UdpHeader::LEN..];
        let sound = Ipv4Header::from_slice(headers).ok().and_then(|(ip, rest)| {
            let (udp, _) = UdpHeader::from_slice(rest).ok()?;
            let len = usize::from(ip.total_len).checked_sub(headers.len())?;
            (ip.header_checksum == ip.calc_header_checksum()).then_some((ip, udp, len))
        });
        let Some((ip, udp, len)) = sound else { return Record::Damaged };
        match bytes[RECORD_BYTES as usize..].get(..len) {
            None => Record::CutShort,
            Some(datagram) if udp.calc_checksum_ipv4(&ip, datagram) == Ok(udp.checksum) => {
                Record::Sound((ip.source, udp.source_port).into(), datagram)
            }
            Some(_) => Record::Damaged,
        }
    }
}
