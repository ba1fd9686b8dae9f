//! From datagrams, each of which is one frame, to pieces of samples.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use jiff::Timestamp;
use retune_graph::{BYTE, CHANNEL, Elem, Shape, Sideband};

use super::coding::Coding;
use super::header::{Format, Header, epoch_start, has_fill};
use super::rates::{Frame, Rates};
use crate::recording::expect_token;
use crate::spead::{Arrival, Corner, Handler, Number, Piece, Refusal, Verdict};
use crate::time::elapsed_seconds;
use crate::{Expected, Unpacking};

/// The VDIF Transport Protocol puts a serial number of this size before each frame.
const SERIAL_BYTES: usize = 8;

#[derive(Clone, Debug)]
pub struct Decoder {
    /// One thread's part of the input's token.
    cell: Shape,
    pols: u64,
    /// The index of each by its id.
    stations: BTreeMap<u16, u64>,
    threads: BTreeMap<u16, u64>,
    expected: Expected,
    /// The unpackings of each program, with the timestamp from which it reads.
    programs: Vec<(u64, Vec<Unpacking>)>,
    /// The timestamps for which `expected` has the right ones, if those are all one program's.
    expected_for: Range<u64>,
    /// Tokens a second.
    rate: u64,
    /// Timestamps count tokens from this second, which is the first of 2000.
    zero: u64,
    /// The last format that was found to fit, which saves checking each frame's.
    coding: Option<Coding>,
    cells: Vec<u8>,
    rates: Rates,
}

impl Decoder {
    /// The token's antennas and polarisations are the threads of each station in turn. With no `threads`, ids are from 0.
    pub(crate) fn new(
        token: &Shape,
        stations: BTreeMap<u16, u64>,
        mut threads: BTreeMap<u16, u64>,
        expected: &Expected,
    ) -> Result<Decoder, String> {
        let feed_axes = 1 + usize::from(token.axis("pol") == Some(1));
        let fits = match (token.elem, &token.axes[feed_axes..]) {
            (Elem::I8 | Elem::Ci8, []) => true,
            (Elem::I8 | Elem::Ci8, [last]) => last.name == CHANNEL,
            (Elem::U8, []) => !expected.unpackings.is_empty(),
            (Elem::U8, [last]) => last.name == BYTE,
            _ => false,
        };
        let mut cell = token.clone();
        cell.axes[..feed_axes].iter_mut().for_each(|it| it.len = 1);
        let feeds = token.elements() / cell.elements();
        if threads.is_empty() {
            threads = (0..=u16::MAX).zip(0..).take(feeds / stations.len().max(1)).collect();
        }
        let rate = expected.token_rate.filter(|it| it.fract() == 0.0);
        let rate = rate.ok_or("VDIF needs the parameter `sample_rate`, as a whole number")? as u64;
        if !fits {
            Err("VDIF gives i8 or ci8[antenna, pol, channel], or u8[antenna, pol, byte]; `pol` and `channel` may be left out".into())
        } else if stations.is_empty() {
            Err("VDIF needs --stations, or another station's threads could be taken for the input's".into())
        } else if stations.len() * threads.len() != feeds {
            Err(format!(
                "it has {} stations of {} threads, and needs {feeds} threads in all",
                stations.len(),
                threads.len()
            ))
        } else {
            let (pols, zero) = ((feeds / token.axes[0].len) as u64, elapsed_seconds(epoch_start(0)) as u64);
            Ok(Decoder {
                cell,
                pols,
                stations,
                threads,
                expected: expected.clone(),
                programs: Vec::new(),
                expected_for: 0..u64::MAX,
                rate,
                zero,
                coding: None,
                cells: Vec::new(),
                rates: Rates::default(),
            })
        }
    }

    /// A frame's length along each axis of the token.
    pub(crate) fn heap(&self) -> Vec<usize> {
        self.cell.axes.iter().map(|it| it.len).collect()
    }

    /// The timestamp of the token nearest to a time, unless VDIF cannot have that time.
    pub fn timestamp(&self, time: Timestamp) -> Option<u64> {
        let seconds = u64::try_from(elapsed_seconds(time)).ok()?.checked_sub(self.zero)?;
        let rest = (f64::from(time.subsec_nanosecond()) * self.rate as f64 / 1e9).round();
        seconds.checked_mul(self.rate)?.checked_add(rest as u64)
    }

    /// Has each frame checked against the programs that will read it. They are in order, each with its first timestamp.
    pub fn set_programs(&mut self, programs: Vec<(u64, Vec<Unpacking>)>) {
        if self.cell.elem == Elem::U8 && !programs.is_empty() {
            (self.programs, self.expected_for) = (programs, 0..0);
        }
    }

    /// Expects what the programs that read a packed frame do.
    fn choose_programs(&mut self, header: &Header) {
        let tokens = (header.format.payload_bytes() / self.cell.bytes()).max(1) as u64;
        let second = header.elapsed().saturating_sub(self.zero).saturating_mul(self.rate);
        let first = second.saturating_add(u64::from(header.number) * tokens);
        let ends = [first, first.saturating_add(tokens - 1)];
        if ends.iter().all(|it| self.expected_for.contains(it)) {
            return;
        }
        let [first, last] = ends.map(|end| self.programs.partition_point(|it| it.0 <= end).saturating_sub(1));
        self.expected.unpackings = self.programs[first..=last].iter().flat_map(|it| it.1.clone()).collect();
        let end = self.programs.get(first + 1).map_or(u64::MAX, |it| it.0);
        (self.expected_for, self.coding) = (self.programs[last].0..end, None);
    }

    /// A decoder that exchanges verdicts with others. `epoch` is the Unix time from which its arrivals count.
    pub fn with_epoch(mut self, epoch: Duration) -> Decoder {
        self.rates.epoch = epoch;
        self
    }

    /// All that its verdicts depend on.
    pub fn premises(&self) -> String {
        format!("VDIF at {} of {:?} and {:?}", self.rate, self.stations, self.threads)
    }

    /// What other decoders must know of the threads that have contradicted the rate.
    pub fn verdicts(&self) -> Vec<Verdict> {
        self.rates.verdicts()
    }

    pub fn handle_verdicts(&mut self, verdicts: &[Verdict]) {
        verdicts.iter().for_each(|it| self.rates.learn(it));
    }

    /// Whether a thread has been refused since the last call, so that its earlier pieces are in doubt.
    pub fn take_has_refused(&mut self) -> bool {
        std::mem::take(&mut self.rates.has_refused)
    }

    pub fn may_have_misread(&self, antenna: u64) -> bool {
        (antenna * self.pols..(antenna + 1) * self.pols).any(|feed| self.rates.fault(feed as u16).is_some())
    }

    pub fn handle_datagram(&mut self, arrival: Arrival, datagram: &[u8], handler: &mut impl Handler) {
        if let Err(refusal) = self.piece(arrival, datagram).and_then(|piece| handler.piece(piece)) {
            handler.refuse(arrival, datagram, &refusal);
        }
    }

    fn piece(&mut self, arrival: Arrival, datagram: &[u8]) -> Result<Piece<'_>, Refusal> {
        let frame_at = |start| {
            let frame: &[u8] = datagram.get(start..)?;
            let header = Header::parse(frame).filter(|it| it.format.frame_bytes == frame.len())?;
            Some((header, frame))
        };
        let (header, frame) = match (frame_at(0), frame_at(SERIAL_BYTES)) {
            // After a serial number, a frame's second lies where its length would, and may happen to fit.
            (Some(bare), Some(numbered)) if self.check(bare.0.format).is_err() => numbered,
            (bare, numbered) => bare.or(numbered).ok_or(Refusal::NotVdif)?,
        };
        if !header.is_valid || has_fill(frame) {
            if let Some(coding) = self.coding.filter(|it| it.format == header.format)
                && let Ok(corner) = self.corner(&header)
            {
                let (feed, frame) = self.place(&header, corner, coding);
                self.rates.hear_invalid(feed, arrival.time, frame);
            }
            return Err(Refusal::Invalid);
        }
        if !self.programs.is_empty() {
            header.format.check().map_err(Refusal::Misfit)?;
            self.choose_programs(&header);
        }
        let coding = match self.coding.filter(|it| it.format == header.format) {
            Some(coding) => coding,
            None => *self.coding.insert(self.check(header.format).map_err(Refusal::Misfit)?),
        };
        self.check_sideband(&header).map_err(Refusal::Misfit)?;
        let corner = self.corner(&header).map_err(Refusal::Misfit)?;
        if header.format.sample_rates().next().is_none() {
            let (feed, frame) = self.place(&header, corner, coding);
            self.rates.hear(feed, arrival.time, frame);
            if let Some(fault) = self.rates.fault(feed) {
                return Err(Refusal::OtherRate(fault.clone()));
            }
        }
        let timestamp = Number {
            value: self.timestamp_of(&header, coding).map_err(Refusal::Misfit)?,
            bits: 64,
            may_be_narrower: false,
        };
        let payload = &frame[header.format.header_bytes..];
        self.cells.resize(payload.len() * coding.growth(), 0);
        coding.decode(payload, &mut self.cells);
        Ok(Piece {
            arrival,
            timestamp,
            corner,
            heap_bytes: Some(self.cells.len()),
            is_layout_known: true,
            offset: 0,
            bytes: &self.cells,
        })
    }

    /// A frame's feed, and its place in time.
    fn place(&self, header: &Header, corner: Corner, coding: Coding) -> (u16, Frame) {
        let in_a_second = self.rate / coding.frame_tokens();
        let frame = Frame { second: header.elapsed(), number: header.number.into(), in_a_second };
        ((corner[0] * self.pols + corner[1]) as u16, frame)
    }

    fn check(&self, format: Format) -> Result<Coding, String> {
        let (coding, rate) = (Coding::new(format, &self.cell, &self.expected)?, self.rate);
        expect_token(&coding.token(&[]), &self.cell).map_err(|problem| problem.to_string())?;
        let samples_a_token = format.samples() / coding.frame_tokens();
        // The other reading cannot be told from a program that states the band's width for the rate of real samples.
        match format.sample_rates().next() {
            Some(stated) if stated != rate.saturating_mul(samples_a_token) => Err(format!(
                "its headers need a sample_rate of {}, not {rate}",
                stated as f64 / samples_a_token as f64
            )),
            _ if !rate.is_multiple_of(coding.frame_tokens()) => Err(format!(
                "a second at a sample_rate of {rate} is not whole frames of {}",
                coding.frame_tokens()
            )),
            _ => Ok(coding),
        }
    }

    fn check_sideband(&self, header: &Header) -> Result<(), String> {
        match self.expected.sideband.zip(header.is_lower_sideband) {
            Some((declared, is_lower)) if is_lower != (declared == Sideband::Lower) => {
                Err(format!("its header contradicts the input's {} sideband", declared.name()))
            }
            _ => Ok(()),
        }
    }

    fn timestamp_of(&self, header: &Header, coding: Coding) -> Result<u64, String> {
        let (number, rate) = (u64::from(header.number), self.rate);
        let within = Some(number * coding.frame_tokens()).filter(|&it| it < rate);
        let timestamp =
            within.and_then(|it| (header.elapsed() - self.zero).checked_mul(rate)?.checked_add(it));
        timestamp.ok_or_else(|| format!("frame {number} lies beyond its second at a sample_rate of {rate}"))
    }

    fn corner(&self, &Header { station, thread, .. }: &Header) -> Result<Corner, String> {
        let station = self
            .stations
            .get(&station)
            .ok_or_else(|| format!("station {station} is not among --stations"))?;
        let thread =
            self.threads.get(&thread).ok_or_else(|| format!("thread {thread} is not among --threads"))?;
        let feed = station * self.threads.len() as u64 + thread;
        Ok([feed / self.pols, feed % self.pols, 0, 0])
    }
}
