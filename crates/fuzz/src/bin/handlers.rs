//! libFuzzer's entry to [`retune_fuzz::handlers`].

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| retune_fuzz::handlers::run(input));
