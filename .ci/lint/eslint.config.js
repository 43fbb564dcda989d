// For all JavaScript, TypeScript and CSS in the tree. `.ci/run lint` runs it from the top.
import css from "@eslint/css";
import js from "@eslint/js";
import { defineConfig } from "eslint/config";
import globals from "globals";
import typescript from "typescript-eslint";

// To leave fields out of an object, name them beside a rest. Any other name that must go unused begins with _.
const unused = ["error", { ignoreRestSiblings: true, argsIgnorePattern: "^_", varsIgnorePattern: "^_" }];

export default defineConfig(
  {
    files: ["**/*.{js,mjs}"],
    extends: [js.configs.recommended],
    languageOptions: { globals: globals.nodeBuiltin },
    rules: { "no-unused-vars": unused },
  },
  // These hand functions to a browser.
  { files: ["web/test/**/*.js"], languageOptions: { globals: globals.browser } },
  {
    files: ["**/*.ts"],
    extends: [js.configs.recommended, typescript.configs.recommended],
    rules: { "@typescript-eslint/no-unused-vars": unused, "prefer-const": ["error", { destructuring: "all" }] },
  },
  {
    files: ["**/*.css"],
    language: "css/css",
    extends: [css.configs.recommended],
    rules: {
      // The page's variables are declared in one file and used in all.
      "css/no-invalid-properties": ["error", { allowUnknownVariables: true }],
      // These only adorn the page and its print, so a browser may ignore them.
      "css/use-baseline": [
        "error",
        { allowAtRules: ["page"], allowProperties: ["accent-color", "print-color-adjust"] },
      ],
    },
  },
);
