//! Puts the channels of a spectrum in the order of a sweep, from the highest frequency down.

use retune_graph::{ChannelOrder, Diagnostic, Sideband, Site};

#[derive(Clone, Copy, Debug)]
pub struct Sorting {
    /// Of the channels that are read.
    order: ChannelOrder,
    sideband: Sideband,
    pub is_from_declared_band: bool,
}

impl Sorting {
    /// From the arguments `order` and `fft_order`, or else from the declared band.
    pub fn of(site: &Site) -> Result<Sorting, Diagnostic> {
        let fft_order =
            site.optional("fft_order")?.map(|it| if it { ChannelOrder::Fft } else { ChannelOrder::Falling });
        let given = match (site.choice("order", &ChannelOrder::NAMES)?, fft_order) {
            (Some(_), Some(_)) => {
                return Err(site.argument_error("fft_order", "`order` is given too", "leave out one"));
            }
            (order, fft_order) => order.or(fft_order),
        };
        Ok(Sorting {
            order: given.or(site.band.map(|band| band.channel_order())).unwrap_or(ChannelOrder::Falling),
            sideband: site.band.map(|band| band.sideband).unwrap_or_default(),
            is_from_declared_band: given.is_none() && site.band.is_some(),
        })
    }

    /// The order of the channels that are read, unless it is left to the declared band.
    pub fn given_order(&self) -> Option<ChannelOrder> {
        (!self.is_from_declared_band).then_some(self.order)
    }

    /// Moves the channels of one beam.
    #[inline(always)]
    pub fn sort<T>(&self, spectrum: &mut [T]) {
        let channels = spectrum.len();
        match (self.order, self.sideband) {
            (ChannelOrder::Falling, _) | (ChannelOrder::Shifted, Sideband::Lower) => {}
            (ChannelOrder::Rising, _) | (ChannelOrder::Shifted, Sideband::Upper) => spectrum.reverse(),
            (ChannelOrder::Fft, Sideband::Lower) => spectrum.rotate_right(channels / 2),
            (ChannelOrder::Fft, Sideband::Upper) => {
                let (upper, lower) = spectrum.split_at_mut(channels.div_ceil(2));
                upper.reverse();
                lower.reverse();
            }
        }
    }
}
