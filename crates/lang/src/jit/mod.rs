//! Compiles a body with Cranelift into one loop over firings and lanes, specialised to a slice's shapes.
//!
//! A vector holds one value for each of [`WIDTH`] lanes, and every lane performs the scalar sequence, so the
//! bits are the interpreter's. Where lanes take different paths, both run, under a mask.
#![allow(unsafe_code)] // Calls to generated code.

mod compute;
mod convert;
mod emitter;
mod flow;
mod memory;
mod nest;
mod variance;

use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use cranelift_codegen::ir::AbiParam;
use cranelift_codegen::ir::types::{I8, I64};
use cranelift_codegen::settings::{self, Configurable};
use cranelift_frontend::{FunctionBuilder, FunctionBuilderContext};
use cranelift_jit::{JITBuilder, JITModule};
use cranelift_module::{Module, default_libcall_names};

use crate::addressing::{Shapes, local_bytes};
use crate::ir::{Body, Home};
use nest::Nest;

/// Cranelift's vectors have 128 bits. Wider values take two.
pub const WIDTH: usize = 4;

/// Tokens for each firing of a body, by port.
#[derive(Clone, Debug)]
pub struct Rates {
    pub pops: Vec<u64>,
    pub peeks: Vec<u64>,
    pub pushes: Vec<u64>,
}

impl Rates {
    pub fn tokens_read(&self, port: usize, firings: u64) -> usize {
        (firings.saturating_sub(1) * self.pops[port] + self.peeks[port]) as usize
    }
}

/// All that compiled code may touch.
pub struct Memory<'a, 'w> {
    pub reads: &'a [&'a [u8]],
    pub writes: &'a mut [&'w mut [u8]],
    pub tables: &'a [Bytes],
    pub state: &'a mut [u8],
    pub locals: &'a mut [u8],
}

/// Takes the start of each array, the first firing and the number of firings. False means a fault.
type Entry = unsafe extern "C" fn(*const *const u8, u64, u64) -> bool;

pub struct Code {
    entry: Entry,
    body: Arc<Body>,
    shapes: Shapes,
    rates: Rates,
    /// Owns the machine code. The lock is only there to let threads share it.
    module: Mutex<Option<JITModule>>,
}

impl Code {
    pub fn compile(body: Arc<Body>, shapes: &Shapes, independent: &[String], rates: &Rates) -> Code {
        let mut module = host_module();
        let mut context = module.make_context();
        context.func.signature.params = vec![AbiParam::new(I64); 3];
        context.func.signature.returns = vec![AbiParam::new(I8).uext()];
        let id = module.declare_anonymous_function(&context.func.signature).expect("a fresh module");

        let mut scratch = FunctionBuilderContext::new();
        let mut function = FunctionBuilder::new(&mut context.func, &mut scratch);
        Nest::new(&body, shapes, independent, rates).emit(&mut function);
        function.seal_all_blocks();
        function.finalize(module.target_config());
        module.define_function(id, &mut context).expect("Cranelift compiles every checked body");
        module.finalize_definitions().expect("memory for machine code");

        // SAFETY: the function was declared with this signature, in the host's calling convention.
        let entry = unsafe { std::mem::transmute::<*const u8, Entry>(module.get_finalized_function(id)) };
        Code { entry, body, shapes: shapes.clone(), rates: rates.clone(), module: Mutex::new(Some(module)) }
    }

    /// Returns whether all went well. After a fault the writes and the state hold rubbish.
    pub fn run(&self, firings: Range<u64>, mut memory: Memory<'_, '_>) -> bool {
        let (shapes, count) = (&self.shapes, firings.end - firings.start);
        let state = memory.state[..shapes.state.as_ref().map_or(0, |shape| shape.bytes())].as_mut_ptr();
        // Taking each start from a slice of the length that the code will use proves that length.
        let starts = self.body.arrays.iter().map(|array| match &array.home {
            &Home::Read(port) => memory.reads[port]
                [..self.rates.tokens_read(port, count) * shapes.reads[port].bytes()]
                .as_ptr(),
            &Home::Write(port) => {
                let tokens = (count * self.rates.pushes[port]) as usize;
                memory.writes[port][..tokens * shapes.writes[port].bytes()].as_mut_ptr()
            }
            &Home::Table(port) => memory.tables[port][..shapes.tables[port].bytes()].as_ptr(),
            Home::State(_) => state,
            Home::Local => memory
                .locals
                .split_off_mut(..local_bytes(array, WIDTH))
                .expect("room for locals")
                .as_mut_ptr(),
            Home::Constant(contents) => contents.as_ptr(),
        });
        let starts: Vec<*const u8> = starts.collect();
        // SAFETY: the code reaches only the elements of these arrays that their shapes and rates allow,
        // because each index in a body is proved or checked to be in range. It stores only to writes, state
        // and locals, which are borrowed mutably. It assumes no alignment, and `self.module` keeps it alive.
        unsafe { (self.entry)(starts.as_ptr(), firings.start, count) }
    }
}

impl Drop for Code {
    fn drop(&mut self) {
        if let Ok(Some(module)) = self.module.get_mut().map(Option::take) {
            // SAFETY: the code runs only while `self` is borrowed, and `entry` goes with `self`.
            unsafe { module.free_memory() }
        }
    }
}

fn host_module() -> JITModule {
    let mut flags = settings::builder();
    let verify = if cfg!(debug_assertions) { "true" } else { "false" };
    let chosen = [
        ("opt_level", "speed"),
        ("enable_verifier", verify),
        ("enable_probestack", "true"),
        ("probestack_strategy", "inline"),
    ];
    chosen.into_iter().for_each(|(name, value)| flags.set(name, value).expect("a Cranelift setting"));
    let host = cranelift_native::builder().expect("a processor that Cranelift supports");
    let isa = host.finish(settings::Flags::new(flags)).expect("settings that suit this processor");
    JITModule::new(JITBuilder::with_isa(isa, default_libcall_names()))
}
