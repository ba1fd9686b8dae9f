//! Which of a lane's bytes each of its flags stands for. A heap of two antennas has two flags, for example.

use crate::tiling::{Order, TiledAxis};

#[derive(Debug)]
pub(crate) struct FlagBytes {
    /// The pattern repeats after so many bytes.
    period: usize,
    /// The first byte of each flag, in the order of the flags.
    starts: Vec<usize>,
    /// From there, nested loops lead to runs of `run` bytes. Each has a count and a stride, and the innermost is first.
    loops: Vec<(usize, usize)>,
    run: usize,
}

impl FlagBytes {
    pub fn new(element_bytes: usize, axes: &[TiledAxis], order: Option<&Order>) -> FlagBytes {
        let usual = Order { axes: (0..axes.len()).map(Some).collect(), samples: 1 };
        let Order { axes: slowest_first, samples } = order.unwrap_or(&usual);
        let (mut period, mut run) = (element_bytes, element_bytes);
        let (mut loops, mut strides) = (Vec::new(), vec![0; axes.len()]);
        for &axis in slowest_first.iter().rev() {
            let (len, count) = axis.map_or((*samples, *samples), |it| (axes[it].heap, axes[it].flag));
            axis.into_iter().for_each(|it| strides[it] = period);
            if run == period {
                run *= count;
            } else {
                loops.push((count, period));
            }
            period *= len;
        }
        let starts = axes.iter().zip(strides).fold(vec![0], |outer, (axis, stride)| {
            let within = |outer: usize| (0..axis.heap).step_by(axis.flag).map(move |it| outer + it * stride);
            outer.into_iter().flat_map(within).collect()
        });
        FlagBytes { period, starts, loops, run }
    }

    /// For each flag, whether it has only zeros among a lane's bytes of one stretch.
    pub fn are_zeros(&self, stretch: &[u8]) -> impl Iterator<Item = bool> {
        self.starts.iter().map(move |&start| match self.starts.len() {
            1 => stretch.iter().all(|&byte| byte == 0),
            _ => stretch.chunks(self.period).all(|bytes| self.is_zero(&bytes[start..], &self.loops)),
        })
    }

    fn is_zero(&self, bytes: &[u8], loops: &[(usize, usize)]) -> bool {
        match loops.split_last() {
            Some((&(count, stride), inner)) => {
                (0..count).all(|it| self.is_zero(&bytes[it * stride..], inner))
            }
            None => bytes[..self.run].iter().all(|&byte| byte == 0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tiling::Tiling;

    #[test]
    fn each_byte_counts_for_the_flag_of_its_place_in_the_token() {
        let axis = |heap, flag| TiledAxis { name: String::new(), range: 0..heap, heap, flag };
        let orders = [[Some(1), None, Some(0)], [Some(0), Some(1), None], [None, Some(1), Some(0)]];
        for order in orders.map(|it| Some(Order { axes: it.into(), samples: 3 })).into_iter().chain([None]) {
            let tiling = Tiling::new(2, vec![axis(2, 1), axis(6, 2)], order);
            for place in 0..6 * tiling.cell_bytes() {
                let (mut stretch, mut tokens) = ([0; 144], [0; 144]);
                stretch[place] = 1;
                tiling.assemble(&[&stretch], &mut tokens);
                let flag = tokens.iter().position(|&it| it == 1).unwrap() % tiling.cell_bytes() / 4;
                assert!(tiling.zero_flags(0, &stretch).eq((0..6).filter(|&it| it != flag)));
            }
        }
    }
}
