//! The decoder of whichever format the layout names. Only SPEAD has descriptors, and so verdicts and held packets.

use std::time::Duration;

use retune_formats::spead::{self, Arrival, Handler};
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

    pub fn spead(&mut self) -> Option<&mut spead::Decoder> {
        let Decoder::Spead(decoder) = self else { return None };
        Some(decoder)
    }
}
