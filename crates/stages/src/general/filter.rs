//! `resample`, a polyphase rational resampler, and `fir`, which is the same with nothing put in between tokens.

use std::f64::consts::PI;
use std::ops::Range;

use num_integer::Integer;
use retune_graph::{Definition, Diagnostic, Elem, Interval, Shape, Site};

use super::numeric::{Arithmetic, Numbers, Typing, made_of, parts, width};
use super::scalar::{Primitive, Scalar};

/// With `u` the stream with `up - 1` zeros after each token, `y[m] = Σ h[j]·u[m·down + lead - j]`.
#[derive(Clone, Copy, Debug)]
struct Filter {
    up: usize,
    down: usize,
    taps: usize,
    /// See [`Definition::padding`].
    padding: usize,
}

pub(crate) fn fir(site: &Site<'_>) -> Result<Definition, Diagnostic> {
    let down = site.optional("decimate")?.unwrap_or(1);
    let taps = site.optional("taps")?.or(site.listed_len("coefficients"));
    Filter { up: 1, down, taps: taps.map_or_else(|| site.get("taps"), Ok)?, padding: 0 }.define(site)
}

pub(crate) fn resample(site: &Site<'_>) -> Result<Definition, Diagnostic> {
    let (up, down): (usize, usize) = (site.get("up")?, site.get("down")?);
    let (up, down) = (up / up.gcd(&down), down / up.gcd(&down));
    let taps = site.optional("taps")?.or(site.listed_len("coefficients"));
    let usual_taps = 16 * up.max(down) + 1;
    let definition = Filter { up, down, taps: taps.unwrap_or(usual_taps), padding: 0 }.define(site)?;
    // Only the usual low-pass is known to remove the images of the band that the zeros make.
    let is_usual = !site.has("coefficients")
        && site.listed_len("coefficients").is_none()
        && taps.is_none_or(|taps| taps >= usual_taps);
    Ok(if up == 1 || is_usual { definition.keeping_frequencies() } else { definition })
}

impl Filter {
    /// The latest start that needs no token before the first.
    fn lead(&self) -> usize {
        ((self.taps - 1) / self.up + self.padding) * self.up
    }

    /// The tokens that a firing sees, up to the last that it needs.
    fn reach(&self) -> usize {
        ((self.up - 1) * self.down + self.lead()) / self.up + 1
    }

    /// The tokens under the taps, from a firing's first result to its last. They may lie between whole tokens.
    fn under_taps(&self) -> Range<f64> {
        let first = self.lead() as f64 - (self.taps - 1) as f64;
        let last = ((self.up - 1) * self.down + self.lead()) as f64;
        first / self.up as f64..last / self.up as f64 + 1.0
    }

    fn define(mut self, site: &Site<'_>) -> Result<Definition, Diagnostic> {
        if site.may_pad {
            self.padding = self.down.saturating_sub(self.reach());
        }
        let [read] = site.expect_reads()?;
        let typing = Typing::new(site, read.shape.elem)?;
        // `complex` lets a filter treat positive and negative frequencies differently. Its cost was not
        // measured. Off because real coefficients take fewer multiplications. Turn it on for a band that is
        // not centred. No journal entry covers it: see docs/stages.md.
        let complex = site.optional("complex")?.unwrap_or(false);
        if complex && !read.shape.elem.is_complex() {
            return Err(site.read_error(
                0,
                "complex coefficients need a complex stream",
                "`cast` it to cf32",
            ));
        }
        let elem = made_of(typing.float.unwrap_or(Elem::I16), complex).expect("these all have complex forms");
        let term = if complex {
            read.bounds.complex_product(Interval::of(elem))
        } else {
            read.bounds * Interval::of(elem)
        };
        let terms = self.taps.div_ceil(self.up);
        let peek = self.down.max(self.reach());
        let steps = (terms * parts(elem)) as f64;
        let definition = typing.define(self, (self.up, &read.shape.axes), term.times(terms), steps)?;
        // Slicing a table goes by name, so its axis must be called as none of the stream's is.
        let mut names = (0..).map(|repeat| format!("tap{}", "_".repeat(repeat)));
        let tap = names.find(|name| read.shape.axis(name).is_none()).expect("the axes are few");
        let definition = Definition { padding: self.padding as u64, ..definition }
            .read(self.down as u64, peek as u64)
            .made_from(self.under_taps(), self.down)
            .table("coefficients", Shape::new(elem, &[(&tap, self.taps)]));
        Ok(if elem.is_float() {
            definition.default_contents(move || self.low_pass(elem))
        } else {
            definition
        })
    }

    /// A Hann-windowed sinc that passes what both rates can carry, with unit gain.
    fn low_pass(&self, elem: Elem) -> Vec<u8> {
        let weights = (0..self.taps).map(|tap| {
            let angle = PI * (tap as f64 - (self.taps - 1) as f64 / 2.0) / self.up.max(self.down) as f64;
            let window = libm::sin(PI * (tap as f64 + 0.5) / self.taps as f64);
            window * window * if angle == 0.0 { 1.0 } else { libm::sin(angle) / angle }
        });
        let gain = self.up as f64 / weights.clone().sum::<f64>();
        let mut bytes = vec![0; self.taps * elem.bytes()];
        bytes
            .chunks_mut(elem.bytes())
            .zip(weights)
            .for_each(|(bytes, h)| f64::store(&[h * gain], elem, true, bytes));
        bytes
    }

    /// Calls `apply` on stretches of results, the stretches of tokens that they take in, and a tap.
    /// Taps are the outer loop, so that the inner one has no chain of additions and can use vectors.
    fn each_term<S: Scalar>(&self, numbers: Numbers<'_, S>, apply: impl Fn(&mut [S], &[S], usize)) {
        let (read, token) = (numbers.reads[0].numbers, width(numbers.shape));
        numbers.result.fill(S::ZERO);
        for phase in 0..self.up {
            let place = phase * self.down + self.lead();
            for tap in (place % self.up..self.taps).step_by(self.up) {
                let (result, read) =
                    (&mut numbers.result[phase * token..], &read[(place - tap) / self.up * token..]);
                match (self.up, self.down, token) {
                    (1, 1, _) => apply(result, read, tap),
                    (.., 1) => self.each_firing(result, read, 1, |result, read| apply(result, read, tap)),
                    (.., 2) => self.each_firing(result, read, 2, |result, read| apply(result, read, tap)),
                    _ => self.each_firing(result, read, token, |result, read| apply(result, read, tap)),
                }
            }
        }
    }

    /// Inlined so that a small constant `token` unrolls the loop within `apply`.
    #[inline(always)]
    fn each_firing<S>(&self, result: &mut [S], read: &[S], token: usize, apply: impl Fn(&mut [S], &[S])) {
        let firings = result.chunks_mut(self.up * token).zip(read.chunks(self.down * token));
        firings.for_each(|(result, read)| apply(&mut result[..token], &read[..token]));
    }
}

impl Arithmetic for Filter {
    fn run<S: Scalar>(&self, numbers: Numbers<'_, S>) {
        let coefficients = numbers.tables[0].numbers;
        if numbers.tables[0].shape.elem.is_complex() {
            self.each_term(numbers, |result, read, tap| {
                let h = coefficients.as_chunks().0[tap];
                for (y, &x) in result.as_chunks_mut::<2>().0.iter_mut().zip(read.as_chunks().0) {
                    let [re, im] = S::complex_times(x, h);
                    *y = [y[0].plus(re), y[1].plus(im)];
                }
            });
        } else {
            self.each_term(numbers, |result, read, tap| {
                let h = coefficients[tap];
                result.iter_mut().zip(read).for_each(|(y, x)| *y = y.plus(x.times(h)));
            });
        }
    }
}
