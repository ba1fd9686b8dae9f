//! `retune reprocess`

mod product;
mod recipe;
mod recordings;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use futures_util::future::try_join_all;
use indicatif::ProgressBar;
use miette::{IntoDiagnostic, Result, WrapErr, bail, ensure};
use retune_client::{
    Client, ConsumerOptions, DEFAULT_SUBSCRIPTION, Error, Format, OutputFiles, Recording, RecordingEvent,
    SubmitOptions,
};
use retune_formats::beam_files::{BEAM, Kind};
use retune_formats::{Reader, Source, Stated};
use retune_graph::{CHANNEL, Part, Position, TableId};
use retune_stages::{Loaded, expected_of};

use self::product::{Draft, Product};
use self::recipe::Recipe;
use self::recordings::{Observed, observations};
use super::feed::Feed;
use crate::cluster::ClusterArgs;
use crate::computing::ThreadArgs;
use crate::files::{FLAGS, open_inputs, paths, refuse_unusual_band};
use crate::filterbank::FilterbankArgs;
use crate::log::{note, say};
use crate::observation::ObservationArgs;
use crate::overwrite::{expect_extension, is_same_file};
use crate::program::{ProgramArgs, assignment};
use crate::progress::byte_counter;

/// In the path of an output, this stands for the observation.
const NAME: &str = "{name}";

#[derive(clap::Args)]
pub struct Reprocess {
    #[command(flatten)]
    program: ProgramArgs,
    /// The .dada, .raw, .vdif, .fil or .npy files for the first input. Those of one DADA or GUPPI observation are joined
    #[arg(required = true, value_name = "RECORDING")]
    recordings: Vec<PathBuf>,
    /// The .npy, .fil or .dada file for an output, with {name} for the recording's name and {beam} for each beam's number
    #[arg(long = "output", required = true, value_name = "NAME=FILE", value_parser = assignment)]
    outputs: Vec<(String, String)>,
    /// The input that is told which samples of .vdif or .raw files are real, if the program has it
    #[arg(long, value_name = "INPUT", default_value = FLAGS)]
    flags: String,
    /// Compute on the cluster, which must be idle
    // Uses many machines. Off because a cluster stores each sample twice, so on the same cores it is slower, and
    // RETUNE_CLUSTER may name the telescope's. Turn it on if one machine's cores are the limit. See journal/reprocessing.md.
    #[arg(long, conflicts_with = "threads")]
    on_cluster: bool,
    /// Keep the files that this very command has made, as after an interruption, and make the others again
    // Saves their time. Off because it overwrites what `reprocess` has made with another program. Turn it on to repeat
    // a command. See journal/files-that-continue.md.
    #[arg(long, conflicts_with = "force")]
    resume: bool,
    /// Overwrite the files that are there
    // Saves removing them by hand; nothing was timed. Off because they may be a cluster's output, which cannot be
    // made again. Turn it on when they are not wanted. See journal/refusals.md.
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    threads: ThreadArgs,
    #[command(flatten)]
    filterbank: FilterbankArgs,
}

/// One observation, and what is to be made of it.
struct Job {
    observed: Observed,
    products: Vec<Product>,
}

impl Reprocess {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        let jobs = self.jobs()?;
        let (all, mut done) = (jobs.iter().map(|it| it.observed.bytes).sum(), 0);
        for (number, job) in (1..).zip(&jobs) {
            let which = format!("{} ({number} of {})", job.observed.name(), jobs.len());
            let bar = byte_counter(Some(all)).with_message(which.clone()).with_position(done);
            bar.reset_eta();
            let result = self.work(job, cluster, &bar);
            bar.finish_and_clear();
            result.wrap_err_with(|| format!("{which} has failed"))?;
            say!("{which} is done");
            done += job.observed.bytes;
        }
        Ok(())
    }

    /// Checks every observation, and changes nothing.
    fn jobs(&self) -> Result<Vec<Job>> {
        let loaded = self.program.load()?;
        let graph = &loaded.graph;
        paths(&self.outputs, graph.outputs.kept(), "output")?;
        let kinds = || self.outputs.iter().filter_map(|it| Kind::of(it.1.as_ref()));
        self.filterbank.check(kinds().find(|&it| it == Kind::Filterbank).or(kinds().next()))?;
        // A program's default rate says nothing of these recordings.
        let given = Stated::of(&loaded.program)?.sample_rate.filter(|_| self.is_set("sample_rate"));
        let expected =
            expected_of(graph, 0, Position(0), &Stated { sample_rate: given, ..Stated::default() });
        let tables = (0..graph.tables.len()).filter_map(|table| loaded.table_file(TableId(table)));
        let read = Vec::from_iter(self.recordings.iter().cloned().chain(tables));
        let (mut jobs, mut written) = (Vec::new(), BTreeSet::new());
        for observed in observations(&self.recordings, &graph[graph.inputs[0].stream].shape, &expected)? {
            let products = self
                .products(&observed, &loaded)
                .wrap_err_with(|| format!("cannot reprocess {}", observed.name()))?;
            let files = || products.iter().flat_map(|it| &it.files);
            for file in files() {
                // Making the folder would turn this into the name of a file that has not been checked.
                ensure!(
                    file.ancestors().all(|it| !it.ends_with("..") || it.exists()),
                    help = "name the file without `..`",
                    "{} leads back out of a folder that does not exist",
                    file.display()
                );
                let is_read = file.exists() && read.iter().any(|it| is_same_file(it, file));
                ensure!(
                    !is_read && written.insert(std::path::absolute(file).into_diagnostic()?),
                    help =
                        format!("give each output a file of its own, with {NAME} for the recording's name"),
                    "{} is named twice, and would be overwritten",
                    file.display()
                );
            }
            let mut kept = products.iter().filter(|it| !self.overwrites(it));
            if self.resume && products.iter().all(Product::is_made) {
                note!("note: {} is left out, since its files are there", observed.name());
            } else if let Some(file) = kept.find_map(|it| it.stranger().or(it.occupied())) {
                let help = match self.resume {
                    true => {
                        "nothing shows that `reprocess` made it, so move it, or give --force in place of --resume"
                    }
                    false => "add --resume to go on after an interruption, or --force to overwrite it",
                };
                bail!(help = help, "{} already exists", file.display());
            } else {
                jobs.push(Job { observed, products });
            }
        }
        Ok(jobs)
    }

    fn overwrites(&self, product: &Product) -> bool {
        self.force || (self.resume && product.stranger().is_none())
    }

    fn is_set(&self, parameter: &str) -> bool {
        self.program.defines.iter().any(|it| it.0 == parameter)
    }

    /// The headers overrule the program's defaults, and `-D` overrules both.
    fn labels(&self, observed: &Observed, defaults: Stated) -> Stated {
        let found = observed.stated;
        Stated {
            sample_rate: found.sample_rate.filter(|_| !self.is_set("sample_rate")).or(defaults.sample_rate),
            frequency: found.frequency.filter(|_| !self.is_set("frequency")).or(defaults.frequency),
            start: found.start.filter(|_| !self.is_set("start")).or(defaults.start),
        }
    }

    /// The program, with those of the headers' values for which it has parameters.
    fn load(&self, observed: &Observed, plain: &Loaded) -> Result<Loaded> {
        let loaded = self.load_with(observed.stated, plain)?;
        let input = &loaded.graph[loaded.graph.inputs[0].stream];
        let channels = input.shape.axis(CHANNEL).map_or(1, |it| input.shape.axes[it].len);
        // A header gives the mean of the channels, but in some orders the band's middle is that of one channel.
        match input.band.map(|band| band.mean_above_middle(channels)).filter(|&it| it != 0.0) {
            Some(shift) => {
                let frequency = observed.stated.frequency.map(|mean| mean - shift);
                self.load_with(Stated { frequency, ..observed.stated }, plain)
            }
            None => Ok(loaded),
        }
    }

    fn load_with(&self, Stated { sample_rate, frequency, start }: Stated, plain: &Loaded) -> Result<Loaded> {
        let parameters = plain.program.parameters()?;
        let has = |name| parameters.real(name).is_some();
        let found = [
            ("sample_rate", sample_rate.filter(|_| has("sample_rate")).map(|it| it.to_string())),
            ("frequency", frequency.filter(|_| has("frequency")).map(|it| it.to_string())),
            ("start", start.filter(|_| parameters.text("start").is_some()).map(|it| it.to_string())),
        ];
        let found = found.into_iter().filter(|it| !self.is_set(it.0));
        let defines = found.filter_map(|(name, value)| Some((name.into(), value?)));
        Ok(retune_stages::load(&self.program.program, self.program.defines.iter().cloned().chain(defines))?)
    }

    fn inputs(&self, observed: &Observed, loaded: &Loaded) -> Result<Vec<Reader>> {
        let inputs = &loaded.graph.inputs;
        if let Some(other) = inputs.iter().skip(1).find(|it| it.name != self.flags) {
            bail!(help = "use `retune run`", "the input `{}` would have no file", other.name);
        }
        let mut paths = vec![Vec::new(); inputs.len()];
        paths[0].clone_from(&observed.paths);
        open_inputs(loaded, &paths, &self.flags, None)
    }

    fn products(&self, observed: &Observed, plain: &Loaded) -> Result<Vec<Product>> {
        let loaded = self.load(observed, plain)?;
        let recipe = Recipe::new(&loaded, &observed.paths).into_diagnostic()?.with(&self.flags);
        let (graph, inputs) = (&loaded.graph, self.inputs(observed, &loaded)?);
        let own = Stated::of(&loaded.program)?;
        let (mut stated, mut source) = (self.labels(observed, own), Source::of(&loaded.program)?);
        if graph[graph.inputs[0].stream].band.is_some() {
            stated.frequency = own.frequency;
        } else {
            let has_labels = self.outputs.iter().any(|it| Kind::of(it.1.as_ref()).is_some());
            refuse_unusual_band(inputs[0].contents(), if has_labels { &stated } else { &own })?;
        }
        let name = observed.source_name.as_deref().and_then(|it| Source::parse_name(it).ok());
        source.name = name.filter(|_| !self.is_set("source_name")).or(source.name);
        let product = |(output, pattern): &(String, String)| {
            let is_in_one_folder =
                Path::new(pattern).parent().is_some_and(|it| !it.to_string_lossy().contains(BEAM));
            ensure!(is_in_one_folder, "{BEAM} must be in the name of the file, and not of a folder");
            let path = PathBuf::from(pattern.replace(NAME, &observed.name()));
            expect_extension(Path::new(path.file_name().unwrap_or_default()), &["npy", "fil", "dada"])?;
            let format = match Kind::of(&path) {
                Some(_) if pattern.contains(NAME) && observed.name().contains(BEAM) => {
                    bail!(
                        help = "rename the recording",
                        "{BEAM} in its name would be taken for a beam's number"
                    )
                }
                Some(kind) => self.filterbank.format(
                    kind,
                    ObservationArgs::default().observation(stated)?,
                    source.clone(),
                )?,
                None => Format::Npy,
            };
            Product::new(graph, output, path, format, recipe.clone())
        };
        self.outputs.iter().map(product).collect()
    }

    fn work(&self, job: &Job, cluster: &ClusterArgs, bar: &ProgressBar) -> Result<()> {
        let loaded = self.load(&job.observed, &self.program.load()?)?;
        let drafts =
            job.products.iter().map(|it| it.begin(self.overwrites(it))).collect::<Result<Vec<_>>>()?;
        let before = bar.position();
        let progress = |done: u64, all: u64| {
            bar.set_position(before + (job.observed.bytes as f64 * done as f64 / all.max(1) as f64) as u64)
        };
        match self.on_cluster {
            true => cluster
                .with_fast_client(None, async |client| self.on(client, job, &loaded, &drafts, bar).await)?,
            false => self.here(job, loaded, &drafts, progress)?,
        }
        drafts.into_iter().try_for_each(Draft::publish)
    }

    fn here(
        &self,
        job: &Job,
        loaded: Loaded,
        drafts: &[Draft],
        progress: impl Fn(u64, u64) + Sync,
    ) -> Result<()> {
        let (inputs, tables) = (self.inputs(&job.observed, &loaded)?, loaded.table_versions()?);
        let create = |draft: &Draft| {
            let Product { output, format, .. } = draft.product;
            OutputFiles::new(&loaded.graph, output, &draft.path, format.clone())?.create()
        };
        let draft_of = |output: &str| drafts.iter().find(|it| it.product.output == output);
        let writers = loaded.graph.outputs.iter().map(|it| draft_of(&it.name).map(create).transpose());
        let mut writers = writers.collect::<Result<Vec<_>, _>>().into_diagnostic()?;
        let write = |output: usize, Part { name, bytes }| {
            writers[output].as_mut().map_or(Ok(()), |it| it.append(name.tokens.start, &bytes))
        };
        self.threads.compute(loaded.graph, &inputs, &tables, write, progress)?;
        writers.into_iter().flatten().try_for_each(|it| it.finish()).into_diagnostic()
    }

    /// Makes a run of the observation, and stops it however that ends. The recordings still have its input.
    async fn on(
        &self,
        client: Client,
        job: &Job,
        loaded: &Loaded,
        drafts: &[Draft<'_>],
        bar: &ProgressBar,
    ) -> Result<()> {
        let subscriptions =
            self.outputs.iter().map(|it| format!("{DEFAULT_SUBSCRIPTION}={}", it.0)).collect();
        let options = SubmitOptions { fixed_tables: true, subscriptions, ..SubmitOptions::default() };
        let client = client.for_run(client.submit(loaded, options).await.into_diagnostic()?);
        let feed = Feed::of_all(&loaded.graph.inputs[0].name, &job.observed.paths, &self.flags);
        let record = async |draft: &Draft<'_>| {
            let (Product { output, format, .. }, options) = (draft.product, ConsumerOptions::default());
            let recording = Recording::to_file(&client, output, options, &draft.path, format.clone(), false);
            recording.await?.run(refuse_inexact).await
        };
        let recordings = async { try_join_all(drafts.iter().map(record)).await.into_diagnostic() };
        let result = tokio::try_join!(feed.send(client.clone(), |_| bar.clone()), recordings);
        let stopped = client.stop_discarding_unread().await.into_diagnostic();
        result.and(stopped)
    }
}

/// The recordings still have every sample, so no file is published that a loss or a fill has touched.
fn refuse_inexact(event: RecordingEvent) -> Result<(), Error> {
    match event {
        RecordingEvent::Written { .. } => Ok(()),
        _ => Err(Error::Invalid(
            "some of its input was lost or filled with zeros in the cluster; repeat the command with --resume".into(),
        )),
    }
}
