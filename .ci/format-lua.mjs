// Usage: format-lua.mjs --check|--write FILE...
// The npm package of StyLua is a library, and has no command.
import {readFileSync, writeFileSync} from 'node:fs';
import {Config, IndentType, OutputVerification, formatCode} from '@johnnymorganz/stylua';

const [mode, ...files] = process.argv.slice(2);
for (const file of files) {
  const config = Config.new();
  config.indent_type = IndentType.Spaces;
  config.indent_width = 2;
  const source = readFileSync(file, 'utf8');
  const formattedSource = formatCode(source, config, undefined, OutputVerification.Full);
  if (mode === '--write') {
    writeFileSync(file, formattedSource);
  } else if (formattedSource !== source) {
    console.error(`${file} is not formatted`);
    process.exitCode = 1;
  }
}
