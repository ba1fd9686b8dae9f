//! The search for the highest rate that holds. Each try costs a whole trial, so it makes few.

use anyhow::Result;

/// The search ends when a rate that held and one that did not are within this ratio.
const RESOLUTION: f64 = 1.05;
const MOST_TRIES: usize = 8;

/// Starts a little under `estimate`, which is what a probe delivered.
pub fn narrow(estimate: f64, holds: impl FnMut(f64) -> Result<bool>) -> Result<Option<f64>> {
    bracket(0.92 * estimate, 1.1, holds)
}

/// Starts at `guess`, with a stride so short that a good guess takes two tries.
pub fn around(guess: f64, holds: impl FnMut(f64) -> Result<bool>) -> Result<Option<f64>> {
    bracket(guess, RESOLUTION - 1e-6, holds)
}

/// Takes growing strides from `rate` until the answer is bracketed, and then halves the bracket.
fn bracket(
    mut rate: f64,
    mut stride: f64,
    mut holds: impl FnMut(f64) -> Result<bool>,
) -> Result<Option<f64>> {
    if rate <= 0.0 {
        return Ok(None);
    }
    let (mut held, mut failed) = (None::<f64>, None::<f64>);
    for tries in 1.. {
        if holds(rate)? {
            held = Some(rate);
        } else {
            failed = Some(rate);
        }
        rate = match (held, failed) {
            (Some(held), Some(failed)) if failed / held <= RESOLUTION => break,
            (Some(held), Some(failed)) => (held * failed).sqrt(),
            _ if tries == MOST_TRIES => break,
            (Some(_), None) => rate * stride,
            _ => rate / stride,
        };
        stride = stride.powf(1.5);
    }
    Ok(held)
}

/// Comes down from `rate`, ever faster, until one holds. No rate gets a second chance.
pub fn confirm(mut rate: f64, mut holds: impl FnMut(f64) -> Result<bool>) -> Result<Option<f64>> {
    for tries in 1..=MOST_TRIES {
        if holds(rate)? {
            return Ok(Some(rate));
        }
        rate /= RESOLUTION.powi(tries as i32);
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_limit_from_a_good_or_a_poor_estimate() {
        for (estimate, most_tries) in [(1000.0, 3), (1080.0, 3), (700.0, 8), (1600.0, 8)] {
            let mut tries = 0;
            let found = narrow(estimate, |rate| {
                tries += 1;
                Ok(rate <= 1000.0)
            });
            assert!((1000.0 / RESOLUTION..=1000.0).contains(&found.unwrap().unwrap()));
            assert!(tries <= most_tries, "{tries} tries from {estimate}");
        }
    }

    #[test]
    fn a_good_guess_takes_two_tries() {
        for (guess, most_tries) in [(970.0, 2), (1030.0, 2), (920.0, 4), (600.0, 9)] {
            let mut tries = 0;
            let found = around(guess, |rate| {
                tries += 1;
                Ok(rate <= 1000.0)
            });
            assert!((1000.0 / RESOLUTION..=1000.0).contains(&found.unwrap().unwrap()));
            assert!(tries <= most_tries, "{tries} tries from {guess}");
        }
    }

    #[test]
    fn gives_up_if_nothing_holds() {
        assert_eq!(narrow(1000.0, |_| Ok(false)).unwrap(), None);
        assert_eq!(confirm(1000.0, |_| Ok(false)).unwrap(), None);
    }
}
