//! `retune feed`

use std::path::PathBuf;

use indicatif::ProgressBar;
use miette::{IntoDiagnostic, Result, bail};
use retune_client::{
    Client, Error, Failure, Feed as Feeding, FeedOptions, FeedPosition, Flags, Samples, SourceOptions,
    Statements,
};
use retune_formats::{Observation, Stated};
use retune_graph::{Graph, Position, Slice};

use crate::cluster::ClusterArgs;
use crate::files::{FLAGS, flag_grid, refuse_damage, refuse_other_band, refuse_unusual_band};
use crate::log::note;
use crate::moment::Moment;
use crate::progress::{byte_counter, explaining_stalls, waiting};
use crate::slice::SliceArgs;
use crate::units::rate;

const ALREADY_FED_HELP: &str =
    "add --again if that is meant; to end the stream, leave out --from and give only --close";
const PARTLY_FED_HELP: &str =
    "to add only what is new, give --at with the sample where that feed began; to append it all, add --again";
const INSIDE_SAMPLE_HELP: &str =
    "name the file before them too, and give --at with the sample where that one begins";
const UNKNOWN_START_HELP: &str =
    "repeat the feed that was interrupted first, or give --at with the sample where this file begins";
const BEYOND_GAP_HELP: &str =
    "nothing was added; first repeat the feed that was interrupted, or feed a .npy file as long as the gap";
const LATER_SCAN_HELP: &str =
    "a run has one clock, so give this scan a run of its own, or add --relabel to keep the program's times";
const RELEASED_HELP: &str =
    "nothing was added; if you are sure that these samples are in their place, add --skip-released";

fn out_of_place_help(at: i128, end: u64) -> String {
    match at - i128::from(end) {
        gap @ 1.. => format!(
            "{gap} samples lie between: feed their files first, or give --at {at} if zeros stand in for them; \
             to close the gap up, give --at {end}"
        ),
        _ if at < 0 => {
            "nothing can go before the stream's start; to append them all the same, add --again".into()
        }
        _ => format!("to add only what is new, give --at {at}; to append it all, add --again"),
    }
}

/// Refuses files whose rate or frequency is not that with which the program labels its outputs.
fn refuse_other_labels(samples: &Samples, stated: Stated, graph: &Graph, input: usize) -> Result<()> {
    let Some(contents) = samples.contents() else { return Ok(()) };
    let stream = &graph[graph.inputs[input].stream];
    let found = Stated {
        sample_rate: contents
            .stated
            .sample_rate
            .map(|it| it * stream.rate.per as f64 / stream.rate.count as f64),
        // With no declared band, the frequencies of only some channels are unknown.
        frequency: contents.stated.frequency.filter(|_| samples.has_all_channels()),
        start: None,
    };
    let corrections = stated.corrections(found, 0).join(" -D ");
    if !corrections.is_empty() {
        // `frequency` is the first input's, so another input needs a band of its own.
        let is_elsewhere = !stated.corrections(Stated { sample_rate: None, ..found }, 0).is_empty();
        let remedy = match found.frequency.filter(|_| input > 0 && is_elsewhere) {
            Some(middle) => format!("declare this input's `band`, with middle = {middle}"),
            None => format!("submit with -D {corrections}"),
        };
        bail!(
            help = format!("{remedy}, or add --relabel to keep the program's labels"),
            "the headers of these files contradict the program, so its outputs would get wrong labels"
        );
    }
    Ok(())
}

#[derive(clap::Args, Default)]
#[command(group = clap::ArgGroup::new("samples"))]
pub struct Feed {
    input: String,
    /// Append a .npy or .fil file, or the .dada, .vdif or .raw files of one observation. If their last feed was interrupted, go on with it
    #[arg(long, value_name = "FILE", num_args = 1.., group = "samples", required_unless_present_any = ["sky", "count", "close"])]
    from: Vec<PathBuf>,
    /// The input that is told which samples of .vdif or .raw files are real, if the program has it
    #[arg(long, value_name = "INPUT", default_value = FLAGS, requires = "from")]
    flags: String,
    /// Feed the synthetic sky with this seed; for an input that is not antennas, noise
    #[arg(long, value_name = "SEED", group = "samples")]
    sky: Option<u64>,
    /// Give the sky this burst in place of its pulse, as at=SAMPLE,dm=300,direction=0.25,amplitude=0.05; may be repeated
    #[arg(long, requires = "sky", conflicts_with_all = ["from", "count"])]
    burst: Vec<retune_formats::Burst>,
    /// Feed the numbers from 0 to just below this, as the input `count` of a program with no [inputs]
    #[arg(long, value_name = "N", group = "samples")]
    count: Option<u64>,
    /// Stop the sky once the stream is this long [default: never]
    #[arg(long, value_name = "SAMPLES", requires = "sky", conflicts_with = "from")]
    until: Option<u64>,
    /// Send by the clock, such as 200MB/s [default: as fast as the cluster takes it]
    // Makes a file or the sky arrive as a live source would. That gains no speed, and none was measured. Off
    // because a file has no reason to wait. Turn it on to rehearse an observation, or to leave the nodes time
    // for other work. No journal entry covers it: see docs/clients.md.
    #[arg(long, value_parser = rate, requires = "samples")]
    rate: Option<f64>,
    /// End the stream afterwards, or with neither --from nor --sky, where it is
    // Lets readers finish, since they learn where the stream ends. There is nothing to measure. Off because
    // an end is final, and more may be fed later. Turn it on for the last feed of a run. No journal entry
    // covers it: see docs/clients.md.
    #[arg(long)]
    close: bool,
    /// Begin at this sample of the stream, or at this time in UTC. Whatever is there already must be the same
    #[arg(long, value_name = "WHEN", requires = "samples")]
    at: Option<Moment>,
    /// Leave out the samples that the cluster has released, and so cannot compare
    // Lets a feed overlap input that is gone; there is nothing to measure. Off because a wrong file or a wrong --at
    // would then go unnoticed. Turn it on if you know that the overlap is the same. See journal/released-input.md.
    #[arg(long, requires = "at")]
    skip_released: bool,
    /// Append the file even though it has been fed before, or is out of its place in its observation
    // Lets one file be fed twice; nothing was timed. Off because a repeated command would silently append a
    // second copy. Turn it on if you mean to repeat a file, or if two long files were taken for one. See
    // journal/refusals.md.
    #[arg(long, requires = "from", conflicts_with_all = ["at", "sky"])]
    again: bool,
    /// Feed files whose rate, frequency or time is not the program's. Outputs get the program's labels all the same
    // Lets files with wrong headers be fed; there is nothing to measure. Off because a forgotten -D would silently
    // label every output wrongly. Turn it on if the headers are wrong, or no label matters. See
    // journal/bugs/, under A70.
    #[arg(long, requires = "from")]
    relabel: bool,
    /// The --host of the node on this machine, which keeps the first copy of each block [default: the machine's name]
    #[arg(long)]
    host: Option<String>,
    #[command(flatten)]
    slice: SliceArgs,
}

impl Feed {
    /// Where the new samples will begin, as nearly as it takes to tell which program they are for.
    async fn first_position(
        &self,
        client: &Client,
        graph: &Graph,
        input: usize,
        at: Option<u64>,
    ) -> Result<Position> {
        let (stream, ingested) = (graph.inputs[input].stream, client.view().marks.ingested);
        let token = match at {
            Some(at) => at,
            None if self.from.is_empty() || graph.mains_from(input, ingested).len() == 1 => {
                return Ok(ingested);
            }
            None => {
                let stored = client.stored(input, self.slice.rectangle(&graph[stream].shape)?);
                waiting(client, stored).await.into_diagnostic()?
            }
        };
        Ok(graph.position_of(stream, token))
    }

    /// Opens the files, if every program that is to read them would unpack them rightly.
    fn files(
        &self,
        statements: &Statements,
        graph: &Graph,
        input: usize,
        slice: &Slice,
        first: Position,
    ) -> retune_client::Result<Samples> {
        let stream = graph.inputs[input].stream;
        let open =
            |at| Samples::files(&self.from, &graph[stream].shape, slice, &statements.expected(input, at));
        let samples = open(first)?;
        let end = graph.input_before(input, first).saturating_add(samples.tokens().unwrap_or(0));
        let mut later = statements.takeovers(input, first).filter(|&at| graph.input_before(input, at) < end);
        let refusal =
            |at: Position, why| Error::Invalid(format!("for the program from position {}, {why}", at.0));
        later.try_for_each(|at| open(at).map(drop).map_err(|why| refusal(at, why)))?;
        Ok(samples)
    }

    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        cluster.with_sender(self.rate, async |client| self.send(client, byte_counter).await)
    }

    /// The whole of an input, from files whose headers the caller has dealt with.
    pub fn of_all(input: &str, from: &[PathBuf], flags: &str) -> Feed {
        let (input, from, flags) = (input.into(), from.into(), flags.into());
        Feed { input, from, flags, close: true, relabel: true, ..Feed::default() }
    }

    /// `counter` makes the bar, given the bytes that are left.
    pub async fn send(self, client: Client, counter: impl FnOnce(Option<u64>) -> ProgressBar) -> Result<()> {
        let graph = client.graph().await.into_diagnostic()?;
        let (input, shape) = retune_client::find_input(&graph, &self.input).into_diagnostic()?;
        let slice = self.slice.slice()?;
        let options =
            SourceOptions { slice: slice.clone(), host: self.host.clone(), ..SourceOptions::default() };
        if self.from.is_empty() && self.sky.is_none() && self.count.is_none() {
            return waiting(&client, retune_client::close_input(&client, &self.input, options))
                .await
                .into_diagnostic();
        }
        let statements = client.statements().into_diagnostic()?;
        let at = match self.at {
            Some(Moment::Time(time)) => {
                Some(graph.input_before(input, statements.position_at(time).into_diagnostic()?))
            }
            Some(Moment::Sample(token)) => Some(token),
            None => None,
        };
        let first = self.first_position(&client, &graph, input, at).await?;
        let mut stated = statements.of_input(input, first);
        // A file that will not do must not cost a running source its place.
        let samples = match (self.sky, self.count.map(|count| Samples::count(count, shape))) {
            (_, Some(Some(counted))) => Ok(counted),
            (_, Some(None)) => {
                bail!(help = "use --from or --sky", "`{}` is {shape}, not a count", self.input)
            }
            (None, None) => self.files(&statements, &graph, input, &slice, first),
            (Some(seed), None) => Samples::sky(seed, input, shape, &slice, self.until),
        };
        let mut samples = samples.into_diagnostic()?;
        let grid = flag_grid(&graph, input, &self.flags);
        let flags = grid.as_ref().map(|it| samples.flags(it, &slice)).transpose().into_diagnostic()?;
        let flags = flags.flatten().zip(grid);
        if flags.is_none() {
            refuse_damage(samples.contents(), &self.input, &self.flags)?;
        }
        if !self.burst.is_empty() {
            samples = samples.with_bursts(&self.burst, &stated).into_diagnostic()?;
        }
        let has_labels = stated.sample_rate.is_some() && stated.frequency.is_some();
        if let Some(band) = statements.band(input, first) {
            refuse_other_band(samples.contradiction(&band), &self.input, &band)?;
            // The checks that follow are for a band that is not declared.
            stated.frequency = None;
        }
        refuse_unusual_band(samples.contents(), &stated)?;
        if has_labels && !self.relabel {
            refuse_other_labels(&samples, stated, &graph, input)?;
        }
        let position = match at {
            Some(at) if self.skip_released => FeedPosition::AtSkippingReleased(at),
            Some(at) => FeedPosition::At(at),
            // A count that is run again goes on with its own numbers.
            None if self.count.is_some() => FeedPosition::AtSkippingReleased(0),
            None if self.again => FeedPosition::AppendAgain,
            None => FeedPosition::Append,
        };
        let flags = flags.map(|(rows, grid)| Flags { input: self.flags.clone(), grid, rows });
        let clock = statements.expected(input, first).token_rate.zip(stated.start).filter(|_| !self.relabel);
        let clock = clock.map(|(sample_rate, start)| Observation { sample_rate, frequency: 0.0, start });
        let opening = Feeding::open(
            &client,
            &self.input,
            options,
            (samples, flags),
            FeedOptions { position, clock, close: self.close },
        );
        let feeding = with_help(waiting(&client, opening).await)?;
        if let Some(filled) = feeding.ended_fill() {
            note!("note: tokens {filled:?} were filled with zeros while this source was absent");
        }
        for omission in feeding.samples().contents().iter().flat_map(|it| &it.notes) {
            note!("note: {omission}");
        }
        if let filled @ 1.. = feeding.tokens_filled() {
            let start = feeding.start();
            note!(
                "note: these samples begin at token {start}, and zeros have taken the place of {filled} of them"
            );
        }
        if feeding.bytes_left() == Some(0) && feeding.tokens_filled() == 0 {
            note!("note: the stream has all these samples already, so nothing is added");
        }
        let corrections = feeding.samples().corrections(&stated, feeding.start());
        if !corrections.is_empty() {
            let corrections = corrections.join(" -D ");
            note!("note: for headers that agree with these files, submit with -D {corrections}");
        }
        let bar = counter(feeding.bytes_left());
        let feed = feeding.run(self.rate, |bytes| bar.inc(bytes));
        with_help(explaining_stalls(&client, &bar, feed).await)
    }
}

/// Adds to a refusal what the user can do about it.
fn with_help<T>(outcome: retune_client::Result<T>) -> Result<T> {
    let Err(error) = &outcome else { return outcome.into_diagnostic() };
    let help = match *error {
        Error::AlreadyFed => ALREADY_FED_HELP.into(),
        Error::PartlyFed { .. } => PARTLY_FED_HELP.into(),
        Error::BeginsInsideSample => INSIDE_SAMPLE_HELP.into(),
        Error::UnknownStart { .. } => UNKNOWN_START_HELP.into(),
        Error::OtherBytesBeyondGap { .. } => BEYOND_GAP_HELP.into(),
        Error::Failed(Failure::Released { .. }) => RELEASED_HELP.into(),
        Error::OutOfPlace { at, end } => out_of_place_help(at, end),
        Error::OtherStart { at, .. } | Error::OtherScan { at, .. } => other_time_help(at),
        Error::OtherTime { ours, at: 0, .. } => {
            format!("submit with -D start={ours}, or add --relabel to keep the program's times")
        }
        Error::OtherTime { .. } => LATER_SCAN_HELP.into(),
        Error::OtherRate { at, .. } | Error::OtherBand { at, .. } | Error::ForgottenScans { at } => {
            format!("if these samples do belong side by side, add --at {at}")
        }
        Error::OtherThreads { at, .. } => format!(
            "if a thread is missing, name the file before these too, and give --at with the sample where that one \
             begins; if the threads were renumbered, add --at {at}"
        ),
        Error::UnknownGap { at } => format!(
            "name an observation's files in one command, or for VDIF give the program a `sample_rate`; \
             if nothing lies between, add --at {at}"
        ),
        Error::ForgottenFiles { at } => {
            format!("if they are, add --at {at}, which is safe to repeat, or --again")
        }
        _ => return outcome.into_diagnostic(),
    };
    bail!(help = help, "{error}")
}

fn other_time_help(at: u64) -> String {
    format!(
        "each scan must begin at one time and one sample in all slices: cut the files to match, or lengthen a short scan \
         by feeding zeros from a .npy file; if these samples do belong side by side, add --at {at}"
    )
}
