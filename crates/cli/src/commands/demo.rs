//! `retune demo`

use std::path::PathBuf;

use miette::{Result, bail};
use retune_harness::Machine;
use retune_harness::demo;

use crate::display::{explain, watching};
use crate::log::say;
use crate::overwrite::{claim, expect_extension, is_recomputable, mark_recomputable};

#[derive(clap::Args)]
pub struct Demo {
    /// A new file for the picture of the pulse [default: pulse.png, which is replaced if a demo drew it]
    #[arg(long, value_name = "FILE.png")]
    picture: Option<PathBuf>,
    /// Overwrite that file if it exists
    // Saves removing a file by hand; nothing was timed. Off because a mistyped name would destroy a file.
    // Turn it on to replace an earlier picture. See journal/refusals.md.
    #[arg(long)]
    force: bool,
    /// Picks the sky, and the nodes that suffer [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
}

impl Demo {
    pub fn run(self) -> Result<()> {
        let is_default = self.picture.is_none();
        let picture = self.picture.unwrap_or("pulse.png".into());
        expect_extension(&picture, &["png"])?;
        let _lock = claim(&picture, self.force || (is_default && is_recomputable(&picture)))?;
        say!(
            "Four nodes turn a synthetic sky into beams. One will slow down, the plan will change, one will crash."
        );
        let seed = self.seed.unwrap_or_else(super::bench::new_seed);
        let machine = Machine { private_network: false, ..Machine::this().map_err(explain)? };
        let demo::Demo { report, pulse, true_beam } =
            watching(|observer| demo::run(seed, &machine, &picture, observer))?;
        mark_recomputable(&picture);
        let Some(pulse) = pulse else { bail!("the demo went wrong:\n{report}") };

        let (measures, outputs) = (&report.measures, report.outputs);
        let milliseconds = |seconds: f64| format!("{:.0} ms", seconds * 1e3);
        say!("");
        for switch in measures.switches.iter().filter(|switch| switch.requested) {
            say!("The switch held output up for {}.", milliseconds(switch.smoothness.stall));
        }
        for fault in &measures.faults {
            say!("The crash of {} held it up for {}.", fault.on[0], milliseconds(fault.stall));
        }
        let (beam, strength) = (pulse.beam, pulse.strengths[pulse.beam]);
        if beam != true_beam {
            bail!("the pulse was found in beam {beam}, but lies in beam {true_beam} (seed {seed})");
        }
        say!(
            "The pulse is in beam {beam}, as it should be, at {strength:.0} sigma: see {}",
            picture.display()
        );
        say!(
            "{} of {} outputs matched a run in one process, bit for bit; {} were also checked against the plain reference.",
            outputs.matched,
            outputs.delivered,
            outputs.matched_plain
        );
        Ok(())
    }
}
