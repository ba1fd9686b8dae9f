//! The decoder of whichever format the layout names. Only SPEAD has descriptors, and so held packets.

use std::net::SocketAddr;
use std::time::Duration;

use retune_formats::spead::{self, Arrival, Handler, Verdict};
use retune_formats::vdif;

pub(super) enum Decoder {
    Spead(Box<spead::Decoder>),
    Vdif(Box<vdif::Decoder>),
}

impl Decoder {
    pub fn handle_datagram(&mut self, arrival: Arrival, datagram: &[u8], handler: &mut impl Handler) {
        match self {
            Decoder::Spead(decoder) => decoder.handle_datagram(arrival, datagram, handler),
            Decoder::Vdif(decoder) => decoder.handle_datagram(arrival, datagram, handler),
        }
    }

    /// See [`spead::Decoder::handle_time`].
    pub fn handle_time(&mut self, now: Duration, handler: &mut impl Handler) -> Duration {
        self.spead().map_or(now, |it| it.handle_time(now, handler))
    }

    pub fn verdicts(&self) -> Vec<Verdict> {
        match self {
            Decoder::Spead(decoder) => decoder.verdicts(),
            Decoder::Vdif(decoder) => decoder.verdicts(),
        }
    }

    pub fn handle_verdicts(&mut self, now: Duration, verdicts: &[Verdict]) {
        match self {
            Decoder::Spead(decoder) => decoder.handle_verdicts(now, verdicts),
            Decoder::Vdif(decoder) => decoder.handle_verdicts(verdicts),
        }
    }

    /// See [`spead::Decoder::take_has_refused`].
    pub fn take_has_refused(&mut self) -> bool {
        match self {
            Decoder::Spead(decoder) => decoder.take_has_refused(),
            Decoder::Vdif(decoder) => decoder.take_has_refused(),
        }
    }

    /// See [`spead::Decoder::may_have_misread`].
    pub fn may_have_misread(&self, sender: SocketAddr, antenna: u64) -> bool {
        match self {
            Decoder::Spead(decoder) => decoder.may_have_misread(sender, antenna),
            Decoder::Vdif(decoder) => decoder.may_have_misread(antenna),
        }
    }

    pub fn spead(&mut self) -> Option<&mut spead::Decoder> {
        let Decoder::Spead(decoder) = self else { return None };
        Some(decoder)
    }
}
